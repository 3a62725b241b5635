#!/usr/bin/env python3
"""Rotates the authority and restarts, as docs/reference/security.md says, while `watch` plays where UDP is blocked. The control only restarts."""
from operator_harness import *

enter_namespace()
PUBLISHER_HOST, VIEWER_HOST = "192.0.2.11", "192.0.2.21"
deploy()
start_synthetic_channel(PUBLISHER_HOST)
add_machine(VIEWER_HOST)
run_shell("nft 'add table inet test; add chain inet test output { type filter hook output priority 0; }; add rule inet test output meta l4proto udp drop'", machine_prefixes[VIEWER_HOST])
with open("viewer.token", "w") as token_file:
    token_file.write(mint_token("udp"))
shutil.copy("secrets/ca.crt", "viewer-ca.crt")
arguments = ["final", "--json", "--steering", ",".join(f"{host}:8301" for host in HOSTS), "--token-file", "viewer.token", "--ca-file", "viewer-ca.crt"]


def start_watch(name: str) -> None:
    start_process(name, [*machine_prefixes[VIEWER_HOST], "./spillway", "watch", *arguments], f"{name}.events")


def count_segments(name: str) -> int:
    return sum(event["event"] == "segment" for event in read_json_lines(f"{name}.events"))


start_watch("running")
if not wait_until(lambda: count_segments("running") >= 3, 20):
    raise RuntimeError("watch did not play 3 segments within 20 s")
for step in () if IS_CONTROL else ("add", "promote", "retire"):
    run_spillway("secrets", "rotate", "authority", step)
    copy_files(HOSTS)
    copy_files([PUBLISHER_HOST], "publisher")
    shutil.copy("secrets/ca.crt", "viewer-ca.crt")
    run_spillway("reload", is_printed=True)
run_spillway("restart", "--pause", "1s", is_printed=True)
time.sleep(5)
earlier_count = count_segments("running")
start_watch("new")
time.sleep(20)
if count_segments("new") < 5:
    raise RuntimeError("a new watch with the same arguments did not play")
log(*fetch_headline())
log("last log line of watch:", open("running.log").read().splitlines()[-1:])
segment_count = count_segments("running") - earlier_count
report_finding(segment_count == 0, f"the running watch got {segment_count} segments in 20 s (exit code {processes['running'].poll()}); a new one with the same --ca-file got {count_segments('new')}")
