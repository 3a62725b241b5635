#!/usr/bin/env python3
"""One signed CDN URL asks for the headers of dvr playlists with varying minutes and renditions, in a replay window of 2 hours. The pull edge has one core of its own.

It has 10 native viewers of another channel, and 100 more arrive within 5 s. Control: the same requests name one playlist.
"""
import random
from rights_harness import *

CONNECTION_COUNT, VIEWER_COUNT = 200, 100
deployment = Deployment(regions=[{"edge_count": 1}], has_cdn=True)
*other_cores, edge_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, other_cores)
deployment.start_nodes()
run_shell(f"taskset -a -p -c {edge_core} {deployment.processes['edge-1'].pid}")
deployment.start_publisher("archive", renditions="8kbps", history_seconds=7000)
deployment.start_process("live-publisher", ["./spillway", "publish", "--spool", "live-spool", "--channel", "final", "--renditions", "100kbps", "--history", "10s"])
deployment.start_cdn()
playlist_url = deployment.join_hls(deployment.mint_token(sub="one", channels=["archive"]), "archive", "start=cdn&dvr=2h")[0][0]
assert send_request(playlist_url)[0] == 200, "the playlist does not play"
for index in range(10):
    deployment.start_watch(f"early-{index}", deployment.mint_token("udp", sub=f"early-{index}"))
time.sleep(5)
statuses, start_time = [], time.time()


def request_playlists():
    client = HTTPClient()
    time.sleep(random.random())
    while True:
        name = f"/{random.randrange(8)}/dvr\\g<1>{random.randrange(100, 220)}"
        statuses.append(client.send_request(playlist_url if IS_CONTROL else re.sub(r"/\d+/dvr(\D*)\d+", name, playlist_url), "HEAD")[0])
        time.sleep(0.5)


for _ in range(CONNECTION_COUNT):
    start_thread(request_playlists)
time.sleep(12)
print(*[line for line in deployment.run_command("status", check=False).stdout.splitlines() if line.startswith("edge-1")])
names = [f"fan-{index}" for index in range(VIEWER_COUNT)]
for name in names:
    deployment.start_watch(name, deployment.mint_token("udp", sub=name))
    time.sleep(5 / VIEWER_COUNT)
time.sleep(15)
print(playlist_url.split("/", 5)[-1], {status: statuses.count(status) for status in set(statuses)})
events = [deployment.list_watch_events(name) for name in names]
refused_count = sum(any(event["event"] == "retry_after" for event in viewer_events) for viewer_events in events)
late_count = sum(not any(event["event"] == "segment" and event["time_ms"] < 5000 for event in viewer_events) for viewer_events in events)
report_result(refused_count > VIEWER_COUNT / 10, f"at {len(statuses) / (time.time() - start_time):.0f} HEAD requests/s of one URL, an edge for 1,000 viewers refused {refused_count} of {VIEWER_COUNT}, "
              f"and {late_count} had no segment after 5 s")
