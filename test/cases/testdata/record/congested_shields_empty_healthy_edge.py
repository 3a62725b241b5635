#!/usr/bin/env python3
"""Overloaded shields slow every edge, so no edge may send all its viewers away as slow.

12 native viewers watch three channels on three edges. Twice, both shields' links carry only 8 Mbit/s for 10 s.
Exit status: 1 if an edge left as slow and viewers moved, 0 otherwise, 2 if the set-up failed. With --control, the links carry 200 Mbit/s.
"""
import re
import sys
import time
from pathlib import Path

from checker import Checker
from single_fault import start_broadcast

rate = "200mbit" if "--control" in sys.argv else "8mbit"
deployment = start_broadcast("a,b,c", 12, edge_count=3, shield_count=2, publisher_arguments=("--renditions", "400kbps,1Mbps,2500kbps"))
start_time = time.time()
for _ in range(2):
    limit_removers = [deployment.limit_host_rate(name, rate, "600ms") for name in deployment.list_nodes("shield")]
    time.sleep(10)
    for remove_limit in limit_removers:
        remove_limit()
    time.sleep(17)
deployment.stop_viewers()
checker = Checker(deployment.directory)
move_count = sum(event["kind"] == "edge" and event["time"] > start_time for events in checker.sessions.values() for event in events)
slow_names = [name for name in deployment.list_nodes("edge") if re.search(r"availability changed.*cause\W+slow", Path(f"{name}.log").read_text())]
max_delay = max((event["delay"] for events in checker.scheduler_delays for event in events), default=0)
is_broken = bool(slow_names) and move_count > 0
print(f"{'BUG' if is_broken else 'OK'}: with both shields at {rate}, {slow_names} left as slow, and 12 viewers moved {move_count} times")
sys.exit(2 if max_delay > 1 else int(is_broken))
