#!/usr/bin/env python3
"""When an edge's machine dies, its HLS players must continue within 5 s on successors that have the CPU time for them.

Three edges with service addresses have one core each (--cores=N), of which their players use 45% (--load=FRACTION). The first one's machine dies.
Exit status: 1 if a player stops for good or over 1% wait over 5 s, 0 otherwise, 2 if the set-up failed.
With --control, there are 900 players. The script needs 8 idle cores.
"""
from region_harness import *

core_count = get_option("cores", 1)
region = Region([CORES[index * core_count:(index + 1) * core_count] for index in range(3)], has_service_addresses=True)
region.start_broadcast()
time.sleep(3)
if IS_CONTROL:
    region.add_viewers("playing", 900, 6, kinds=HLS_KINDS, rejoins=False)
    time.sleep(16)
else:
    region.fill_edges(core_count * get_option("load", 0.45))
kill_time = time.time()
region.kill_machine("edge-n1")
region.watch_edges(16, 2)
record = region.stop_audience()
print_details(record, kill_time)
if "acquired service address" not in "".join(line for name in region.edges[1:] for line in open(f"{name}.log") if '"owner":"edge-n1"' in line):
    raise RuntimeError("no successor acquired the address of edge-n1")
sessions = list_playing_sessions(record, kill_time)
bystanders = [events for events in sessions if [event["host"] for event in events if event["kind"] == "segment" and event["time"] < kill_time][-1] != "edge-n1"]
failed_count, late_count = count_harm(record, sessions, kill_time)
finish_case(failed_count > 0 or late_count > 0.01 * len(sessions), f"of {len(sessions)} viewers, {len(sessions) - len(bystanders)} lost their edge, {failed_count} stopped for good "
            f"and {late_count} waited over 5 s; those of other edges: {count_harm(record, bystanders, kill_time)}")
