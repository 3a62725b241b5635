#!/usr/bin/env python3
"""The region east has one replica, and 50 Mbit/s (LINK_RATE) from the two in the west. It has four live viewers and three replay viewers of the default ladder.
Its replica loses its disk, restarts and repairs 4 minutes of segments.

--control leaves that replica stopped, so the region's shields use the same link without the repair.
"""
from core_harness import *

HISTORY_MINUTES, OBSERVATION_SECONDS = 4, 30
deployment = Deployment(regions=("west", "east"), replica_regions=("west", "west", "east"))
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--history", f"{HISTORY_MINUTES}m")
if not wait_until(lambda: len(deployment.list_saves()) > 30 * HISTORY_MINUTES + 1 and deployment.get_details("origin-3").get("missing_file_count") == 0, 90, 1):
    raise RuntimeError("the history is not saved after 90 s")
deployment.limit_path(deployment.list_nodes(region="west") + ["publisher"], deployment.list_nodes(region="east"), os.environ.get("LINK_RATE", "50mbit"))
for index, bitrate in enumerate(("1Mbps", "2.5Mbps", "5Mbps", "8Mbps")):
    deployment.start_viewer(f"live-{index}", "final", "--region", "east", "--max-bitrate", bitrate)
replay_names = [f"replay-{offset}" for offset in (100, 160, 220)]
for name in replay_names:
    deployment.start_viewer(name, "final", "--region", "east", "--from", name.split("-")[1] + "s")
time.sleep(10)
deployment.stop_process("origin-3")
shutil.rmtree("data/origin-3")
if not IS_CONTROL:
    deployment.start_node("origin-3")
earlier_counts = {name: len(read_json_lines(f"{name}.events")) for name in deployment.processes if name.startswith(("live", "replay"))}
time.sleep(OBSERVATION_SECONDS)
print("phase of origin-3:", deployment.get_details("origin-3").get("phase"))
segment_counts, notice_count = {}, 0
for name, earlier_count in earlier_counts.items():
    events = read_json_lines(f"{name}.events")[earlier_count:]
    bitrates = [event["bitrate"] // 1000 for event in events if event["event"] == "segment"]
    print(name, "kbit/s:", bitrates, "stalls in ms:", [event["stall_ms"] for event in events if event.get("stall_ms")])
    if name in replay_names:
        segment_counts[name] = len(bitrates)
        notice_count += sum(event["event"] == "stream_late" for event in events)
report_result(min(segment_counts.values()) < OBSERVATION_SECONDS // 2 - 2,
              f"in {OBSERVATION_SECONDS} s the replay viewers got {list(segment_counts.values())} of {OBSERVATION_SECONDS // 2} segments each, and {notice_count} stream_late notices")
