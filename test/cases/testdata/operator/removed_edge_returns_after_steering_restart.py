#!/usr/bin/env python3
"""Steering gives a removed edge no viewers (docs/reference/configuration.md), also after steering has restarted.

The removed edge keeps running, as it does without `spillway cluster`. --control does not restart the steering node.
"""
import sys
sys.dont_write_bytecode = True
from operator_harness import *

enter_namespace()
start_separate_nodes(build_config([build_region("main", [1], edge_numbers=[1, 2])]))
start_publisher()
write_config(build_config([build_region("main", [1])]))
run_spillway("reload")
if not IS_CONTROL:
    stop_process("steering-1", signal.SIGTERM)
    start_node("steering-1")
    run_spillway("status", "--wait", "30s")
time.sleep(4)
start_viewers("udp", 30, "127.0.0.1:8301")
time.sleep(6)
stop_process("udp", signal.SIGTERM)
status = json.loads(fetch_node_path("127.0.0.1:7402", "/v1/status")[1])
viewer_count = status["details"]["arrival_count"]
report_finding(viewer_count > 0, f"the removed edge got {viewer_count} of 30 viewers", "the removed edge got no viewer")
