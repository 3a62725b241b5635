#!/usr/bin/env python3
"""A viewer must not leave a healthy edge after a short outage of its own link.

30 native viewers use the HTTPS transport on a link with a round trip of 60 ms and no loss. The link drops everything for 1.5 s, four times. No node is faulty.
Exit status: 1 if a viewer changes its edge, 0 otherwise, 2 if the set-up failed. --control has the same outages over UDP.
"""
import collections
from deployment import *

deployment = Deployment(shield_count=1, steering_count=2, edge_count=3)
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--history", "8s", "--renditions", "100kbps,300kbps")
deployment.delay_host("mobile", 30)
time.sleep(2)
deployment.start_viewers("live", 30, "-transport", "udp" if "--control" in sys.argv else "https", host="mobile")
time.sleep(8)
start_time = time.time()
for _ in range(4):
    deployment.inject_fault("isolate", "mobile", 1.5)
    time.sleep(7)
edges, reasons, skip_count = {}, collections.Counter(), 0
for event in read_json_lines("live.viewers"):
    skip_count += event["kind"] == "skip"
    if event["kind"] == "edge":
        if event["time"] > start_time and edges[event["viewer"]] != event["address"]:
            reasons[event["cause"]] += 1
        edges[event["viewer"]] = event["address"]
print(f"{'BUG' if reasons else 'OK'}: 4 outages of 1.5 s made 30 viewers leave a healthy edge {reasons.total()} times, with the reasons {dict(reasons)}, and skip {skip_count} times")
sys.exit(int(bool(reasons)))
