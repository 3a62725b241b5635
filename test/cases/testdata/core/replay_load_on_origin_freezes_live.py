#!/usr/bin/env python3
"""The ladder has 3.9 Mbit/s in all, and each replica has an uplink of 40 Mbit/s (LINK_RATE). The region west has one live viewer and no replay.
In the regions east and north, 60 viewers start replays at different positions. No fault is injected.

--control makes those 60 viewers live.
"""
from core_harness import *

HISTORY_MINUTES, OBSERVATION_SECONDS, VIEWER_COUNT = 20, 35, 30
deployment = Deployment(regions=("west", "east", "north"), edge_count=2)
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--renditions", "400kbps,1Mbps,2.5Mbps", "--history", f"{HISTORY_MINUTES}m")
if not wait_until(lambda: len(deployment.list_saves()) > 30 * HISTORY_MINUTES + 2, 120, 1):
    raise RuntimeError("the history is not saved after 120 s")
for name in REPLICA_NAMES:
    deployment.limit_uplink(name, os.environ.get("LINK_RATE", "40mbit"))
deployment.start_viewer("live", "final", "--region", "west")
time.sleep(8)
earlier_save_count = len(deployment.list_saves())
for index in range(VIEWER_COUNT):
    for region in ("east", "north"):
        deployment.start_viewer(f"{region}-{index}", "final", "--region", region, *["--from", f"{60 + 38 * index}s"] * (not IS_CONTROL))
    time.sleep(0.1)
time.sleep(OBSERVATION_SECONDS)
save_delays = [round(parse_time(save["time"]) - parse_time(save["started_at"]), 1) for save in deployment.list_saves()[earlier_save_count:]]
events = read_json_lines("live.events")
print("upload durations in s:", save_delays)
print("live kbit/s:", [event["bitrate"] // 1000 for event in events if event["event"] == "segment"])
stall_seconds = sum(event.get("stall_ms", 0) for event in events) / 1000
skipped_count = sum(event["last"] + 1 - event["first"] for event in events if event["event"] == "skip")
notice_count = sum(event["event"] == "stream_late" for event in events)
report_result(stall_seconds > 2 or skipped_count > 0, f"the live viewer of the region without replays stalled for {stall_seconds:.1f} s, lost {skipped_count} segments and got "
              f"{notice_count} stream_late notices; {len(save_delays)} segments were saved in {OBSERVATION_SECONDS + 3} s, in up to {max(save_delays, default=0)} s each")
