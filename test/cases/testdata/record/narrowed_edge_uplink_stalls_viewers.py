#!/usr/bin/env python3
"""With one faulty edge, every viewer must get a segment within 5 s.

36 native viewers watch at 2.5 Mbit/s on three nearly idle edges. Each edge's uplink in turn carries only 8 Mbit/s for 11 s,
which is enough for the lowest rendition of its viewers.
Exit status: 1 if a viewer loses a segment or waits over 5 s, 0 otherwise, 2 if the set-up failed. With --control, the uplink carries 80 Mbit/s.
"""
from single_fault import *

rate = "80mbit" if "--control" in sys.argv else "8mbit"
deployment = start_broadcast("final", 36, edge_count=3, shield_count=2, publisher_arguments=("--renditions", "400kbps,1Mbps,2500kbps"))
start_time = time.time()
for name in deployment.list_nodes("edge"):
    print(f"{name} has {deployment.get_metric(name, 'spillway_edge_viewers'):.0f} viewers")
    deployment.run_on_host(name, f"tc qdisc replace dev eth0 root tbf rate {rate} burst 16kb latency 100ms")
    time.sleep(10.7)
    deployment.run_on_host(name, "tc qdisc delete dev eth0 root")
    time.sleep(4)
judge_viewers(deployment, start_time, f"one edge's uplink at {rate}")
