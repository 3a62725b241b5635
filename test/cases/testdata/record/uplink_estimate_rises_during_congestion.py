#!/usr/bin/env python3
"""An edge's estimate must stay near its narrowed uplink, which carries the lowest rendition of all viewers twice.

16 viewers in one prefix, with a round trip of 20 ms, watch on one edge. Three have 25% loss. The uplink narrows to 14 Mbit/s (--control: 140).
"""
import re
import sys
import time

from deployment import Deployment, read_json_lines, wait_until

deployment = Deployment(edge_count=1)
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--history", "8s", "--renditions", "400kbps,1Mbps,2500kbps")
wait_until(lambda: any(save["sequence"] > 4 for save in read_json_lines("publisher.saves")), 60)
deployment.start_viewers("live", 6)
deployment.start_viewers("https", 3, "-https-fraction", "1")
deployment.start_viewers("lossy", 3)
deployment.start_viewers("hls", 4, "-mode", "hls")
deployment.delay_host("viewers", 10)
time.sleep(9)
ports = re.findall(rf":(\d+) .*pid={deployment.processes['lossy'].pid},", deployment.run_on_host("viewers", "ss -uanpH"))
deployment.add_drop_rules(f'iifname "delay0" udp dport {{ {",".join(ports)} }} numgen random mod 100 < 25')
time.sleep(4)
edge, start_time, estimates = deployment.list_nodes("edge")[0], time.time(), []
deployment.run_on_host(edge, f"tc qdisc replace dev eth0 root tbf rate {140 if '--control' in sys.argv else 14}mbit burst 16kb latency 20ms")
for _ in range(16):
    time.sleep(1)
    estimates.append(round(deployment.get_metric(edge, "spillway_edge_capacity_bits_per_second") / 1e6))
end_time, segment_times = time.time(), {}
deployment.stop_viewers()
for event in read_json_lines("live.viewers"):
    if event["kind"] == "segment":
        segment_times.setdefault(event["viewer"], []).append(event["time"])
max_wait = 0.0
for all_times in segment_times.values():
    times = [start_time, *(value for value in all_times if start_time < value < end_time), end_time]
    max_wait = max(max_wait, *(later - earlier for earlier, later in zip(times, times[1:])))
print(f"{'BUG' if max_wait > 5 else 'OK'}: viewers without loss waited up to {max_wait:.1f} s. Estimates in Mbit/s: {estimates}")
sys.exit(int(max_wait > 5))
