#!/usr/bin/env python3
"""All origin replicas are paused for 25 s. Viewers on a link with 4% loss must stay on their healthy edges. --control pauses one replica."""
import sys, time
import deployment as harness

deployment = harness.Deployment()
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--renditions", "100kbps,250kbps", "--history", "120s")
time.sleep(5)
deployment.start_viewers("lossy", 60, "-channels", "final", "-replay-fraction", 0.3, "-max-replay", "100s", "-parts-fraction", 0.5, host="mobile")
deployment.make_host_lossy("mobile", 4, 30)
time.sleep(10)
start_time = time.time()
for name in deployment.list_nodes("origin")[:1 if "--control" in sys.argv else 3]:
    deployment.begin_fault("pause", name, None)
time.sleep(25)
deployment.stop_viewers()
events = [event for event in harness.read_json_lines("lossy.viewers") if event["time"] > start_time]
moves = [event for event in events if event["kind"] == "edge"]
print("first moves:", moves[:3])
print(f"{'BUG' if moves else 'OK'}: 60 viewers left healthy edges {len(moves)} times")
sys.exit(int(bool(moves)))
