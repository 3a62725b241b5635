#!/usr/bin/env python3
"""Ten channels of 1.5 Mbit/s are published. The leader's link narrows to 20 Mbit/s, and the other two replicas stay healthy.
That must not freeze viewers on clean links, or cost them a segment. --control publishes the same total bitrate as one channel."""
from deployment import *

VIEWER_COUNT, MAX_STALL_MS = 5, 1000
is_control = "--control" in sys.argv
channels = [f"channel-{index}" for index in range(1 if is_control else 10)]
deployment = Deployment(edge_count=2)
deployment.start_nodes()
deployment.start_publisher("--channel", ",".join(channels), "--renditions", "5Mbps,10Mbps" if is_control else "500kbps,1Mbps")
time.sleep(6)
for index in range(VIEWER_COUNT):
    deployment.start_process(f"viewer-{index}", ["./spillway", "watch", channels[index % len(channels)], "--json"], "viewers", f"viewer-{index}.events")
time.sleep(8)
deployment.inject_fault("rate", deployment.find_leader(), 25, "20mbit")
records = [read_json_lines(f"viewer-{index}.events") for index in range(VIEWER_COUNT)]
stalls_ms = [sum(event.get("stall_ms", 0) for event in record) for record in records]
skip_count = sum(event["event"] == "skip" for record in records for event in record)
has_bug = skip_count > 0 or max(stalls_ms) > MAX_STALL_MS
print(f"{'BUG' if has_bug else 'OK'}: the viewers froze for {stalls_ms} ms, and had {skip_count} skips")
sys.exit(1 if has_bug else 0)
