#!/usr/bin/env python3
"""Saves must keep up while one replica is dead, and each sync of a survivor takes 450 ms. --control delays the syncs by 50 ms."""
from deployment import *

CHANNELS, SEGMENT_SECONDS, FAULT_SECONDS, MAX_MISSING_SECONDS = ("c0", "c1", "c2", "c3"), 2, 60, 10
deployment = Deployment(edge_count=1, shield_count=1)
deployment.start_nodes()
deployment.start_publisher("--channel", ",".join(CHANNELS), "--renditions", "100kbps")
time.sleep(9)
leader = deployment.find_leader()
deployment.stop_process(leader)
time.sleep(3)
survivor = next(name for name in deployment.list_nodes("origin") if name != leader)
delay_microseconds = 50_000 if "--control" in sys.argv else 450_000


def count_saves(channel: str) -> int:
    return len({event["sequence"] for event in read_json_lines("publisher.saves") if event["type"] == "acknowledged" and event["channel"] == channel})


initial_counts = {channel: count_saves(channel) for channel in CHANNELS}
tracer = deployment.start_process("strace", ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(deployment.processes[survivor].pid),
                                             "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_exit={delay_microseconds}"])
time.sleep(FAULT_SECONDS)
if tracer.poll() is not None:
    raise RuntimeError(f"strace has exited with {tracer.returncode}")
missing_seconds = max(FAULT_SECONDS - SEGMENT_SECONDS * (count_saves(channel) - initial_counts[channel]) for channel in CHANNELS)
is_bug = missing_seconds > MAX_MISSING_SECONDS
print(f"{'BUG' if is_bug else 'OK'}: the slowest channel's saves are {missing_seconds} s behind after {FAULT_SECONDS} s")
sys.exit(int(is_bug))
