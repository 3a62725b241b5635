#!/usr/bin/env python3
"""An HLS player that changes its edge must count as one join, with the start time of its first segment.

24 HLS players start a replay, and one edge is drained right after they have joined.
Exit status: 1 if the edges count more starts than players, 0 otherwise, 2 if the set-up failed. With --control, the drain is 8 s later.
"""
from deployment import *

PLAYER_COUNT = 24
deployment = Deployment(shield_count=1, edge_count=2)
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--renditions", "50kbps,200kbps", "--history", "80s")
if not wait_until(lambda: any(save["sequence"] > 41 for save in read_json_lines("publisher.saves")), 30):
    raise RuntimeError("the history was not saved within 30 s")
deployment.start_viewers("replay", PLAYER_COUNT, "-mode", "hls", "-ramp", "500ms", "-replay-fraction", 1, "-min-replay", "60s")
time.sleep(10.5 if "--control" in sys.argv else 2.5)
edges = deployment.list_nodes("edge")
deployment.start_process("drain", ["./spillway", "drain", max(edges, key=lambda name: deployment.get_metric(name, "spillway_edge_viewers"))])
time.sleep(12)
start_count, start_seconds = (sum(deployment.get_metric(name, f"spillway_playback_start_seconds_{suffix}") for name in edges) for suffix in ("count", "sum"))
deployment.stop_viewers()
events = read_json_lines("replay.viewers")
if not any(event["kind"] == "steered" for event in events):
    raise RuntimeError("no player moved")
first_times = {(event["viewer"], event["kind"]): event["time"] for event in reversed(events)}
max_start = max(first_times[viewer, "segment"] - join_time for (viewer, kind), join_time in first_times.items() if kind == "join")
print(f"{PLAYER_COUNT} players each started within {max_start:.2f} s; the edges count {start_count:.0f} starts with a mean of {start_seconds / start_count:.2f} s")
sys.exit(int(start_count > PLAYER_COUNT))
