#!/usr/bin/env python3
"""One network's full access link must not harm viewers of other networks, also if that network has several address prefixes.

Six viewers of three prefixes watch on clean links, on one edge of 1 Gbit/s. 60 viewers of six other prefixes share one link, which then narrows to 24 Mbit/s for 24 s.
Exit status: 1 if the six are refused, moved or skipped, freeze for over 1 s, or get a segment below the top bitrate; 0 otherwise; 2 if the set-up failed. --control does not narrow the link.
"""
import collections
from deployment import *

deployment = Deployment(shield_count=1, edge_count=1)
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--history", "8s", "--renditions", "400kbps,1Mbps,2500kbps")
time.sleep(2)
for index in range(6):
    deployment.delay_host(f"shared{index}", 10)
    deployment.start_viewers(f"shared{index}", 10, "-ramp", "4s", "-max-bitrate", 1000000, "-limit-fraction", 1, host=f"shared{index}")
time.sleep(6)
clean_groups = [f"clean{index}" for index in range(3)]
for group in clean_groups:
    deployment.start_viewers(group, 2, host=group)
time.sleep(10)
start_time = time.time()
if "--control" not in sys.argv:
    run_shell("tc qdisc replace dev delay0 root tbf rate 24mbit burst 16kb latency 100ms")
time.sleep(24)
deployment.stop_viewers()
records = read_json_lines("edge-w1.log")
print("the edge lowered its capacity to (Mbit/s):", [round(record["capacity"] / 1e6) for record in records if "congested" in record["msg"]],
      "and evicted", dict(collections.Counter(record["subject"][:5] for record in records if record.get("end_reason") == "full")))
events = [event for group in clean_groups for event in read_json_lines(f"{group}.viewers") if event["time"] > start_time]
counts, bitrates = collections.Counter(event["kind"] for event in events), [event["bitrate"] for event in events if event["kind"] == "segment"]
mean_bitrate, stall_seconds = sum(bitrates) / max(1, len(bitrates)), sum(event.get("stall", 0) for event in events)
is_broken = counts["edge"] + counts["retry"] + counts["skip"] > 0 or mean_bitrate < 2.5e6 or stall_seconds > 1
print(f"{'BUG' if is_broken else 'OK'}: the 6 viewers on clean links got a mean of {mean_bitrate / 1e6:.2f} of 2.5 Mbit/s and froze for {stall_seconds:.1f} s, with events {dict(counts)}")
sys.exit(int(is_broken))
