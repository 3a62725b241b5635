#!/usr/bin/env python3
"""A ticket key may be retired after 1 minute for UDP viewers (docs/reference/security.md, "Rotation"), and without
steering a viewer fails over to the other edges of its last ticket (docs/guides/client.md, "Behavior").

After the rotation, the steering node and one edge are killed. Every viewer must keep playing. --control only reloads.
"""
import sys
import time
sys.dont_write_bytecode = True
import operator_harness as harness

harness.enter_namespace()
harness.start_separate_nodes(harness.build_config([harness.build_region("main", (1,), edge_numbers=(1, 2, 3))]))
harness.start_publisher()
harness.start_viewers("live", 18, "127.0.0.1:8301")
time.sleep(2)
for step in ("add", "promote", "retire"):
    if step == "retire":
        time.sleep(60)
    if not harness.IS_CONTROL:
        harness.run_spillway("secrets", "rotate", "ticket", step)
    harness.run_spillway("reload")
harness.stop_process("steering-1")
harness.stop_process("edge-1")
fault_time = time.time()
time.sleep(10)
frozen_count = sum(not any(event["kind"] == "segment" and event["time"] > fault_time + 3 for event in events) for events in harness.list_sessions("live"))
harness.report_finding(frozen_count > 0, f"{frozen_count} of 18 viewers get no segment although two edges are idle", "all viewers play")
