#!/usr/bin/env python3
"""The region east has 50 Mbit/s from the origin. It has one live viewer of the default ladder, and eight replay viewers 30 s apart. No fault is injected.

The link carries the live viewer's 8 Mbit/s and all replays at 2.5 Mbit/s with room to spare. --control limits the replay viewers to that rendition.
"""
from core_harness import *

HISTORY_MINUTES, OBSERVATION_SECONDS = 5, 30
deployment = Deployment(regions=("west", "east"))
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--history", f"{HISTORY_MINUTES}m")
if not wait_until(lambda: len(deployment.list_saves()) > 30 * HISTORY_MINUTES + 2, 90, 1):
    raise RuntimeError("the history is not saved after 90 s")
deployment.limit_path(deployment.list_nodes(region="west"), deployment.list_nodes(region="east"), "50mbit")
deployment.start_viewer("live", "final", "--region", "east")
time.sleep(8)
names = ["live"]
for offset in range(70, 281, 30):
    names.append(f"replay-{offset}")
    deployment.start_viewer(names[-1], "final", "--region", "east", "--from", f"{offset}s", *["--max-bitrate", "2.5Mbps"] * IS_CONTROL)
    time.sleep(0.25)
time.sleep(OBSERVATION_SECONDS)
stall_seconds, bitrates = {}, {}
for name in names:
    segments = [event for event in read_json_lines(f"{name}.events") if event["event"] == "segment"]
    stall_seconds[name], bitrates[name] = sum(event.get("stall_ms", 0) for event in segments) / 1000, [event["bitrate"] // 1000 for event in segments]
    print(name, "kbit/s:", bitrates[name], f"stalled for {stall_seconds[name]:.1f} s")
live_bitrates = bitrates["live"][6:]
stalled_count = sum(stall_seconds[name] > 2 for name in names[1:])
report_result(stalled_count > 0, f"{stalled_count} of {len(names) - 1} replay viewers stalled for over 2 s, up to {max(stall_seconds.values()):.1f} s in {OBSERVATION_SECONDS} s; "
              f"the live viewer got {sum(bitrate < 8000 for bitrate in live_bitrates)} of {len(live_bitrates)} segments below 8 Mbit/s, down to {min(live_bitrates)} kbit/s")
