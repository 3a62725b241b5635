#!/usr/bin/env python3
"""Cuts one of three edges off from its shields for under 1 s during a transfer. It must not leave as slow. The control omits the cuts."""
import subprocess
import time
from pathlib import Path

from takeover_harness import IS_CONTROL, Region, run_case, run_command

CUT_DURATIONS, MIN_TRANSFER_LENGTH = (0.7, 0.85, 1.0), 60_000


def read_sent_length(process_id: int) -> int:
    lines = Path(f"/proc/{process_id}/net/dev").read_text().splitlines()
    return int(next(line for line in lines if line.strip().startswith("eth0:")).split()[9])


def wait_for_transfer(process_id: int) -> None:
    for is_active in (False, True):
        deadline = time.time() + 5
        while time.time() < deadline:
            sent_length = read_sent_length(process_id)
            time.sleep(0.01 if is_active else 0.4)
            if (read_sent_length(process_id) - sent_length > MIN_TRANSFER_LENGTH) == is_active:
                break


def check_cuts() -> tuple[bool, str]:
    region = Region(3)
    region.prepare()
    for number in region.numbers:
        run_command(f"tc -n router qdisc add dev machine{number} root tbf rate 60mbit burst 128k latency 60ms")
    run_command("tc -n core qdisc add dev lo root tbf rate 400mbit burst 256k latency 100ms")
    region.start("--channel final --renditions 400kbps,8Mbps --history 20s")
    for _ in range(6):
        subprocess.Popen([region.executable, "watch", "final", "--json", "--transport", "https"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(12)
    slow_count = 0
    for duration in CUT_DURATIONS:
        wait_for_transfer(region.supervisors["core"].pid)
        start_time = time.time()
        if not IS_CONTROL:
            run_command("ip netns exec core nft -f -", "table inet cut { chain input { type filter hook input priority 0; ip saddr 198.18.0.1 drop; }\n}\n")
            time.sleep(duration)
            run_command("ip netns exec core nft delete table inet cut")
        time.sleep(13)
        slow_count += any("slow" in line for line in region.read_log("machine1", "availability changed", start_time))
    return slow_count > 0, f"{slow_count} of {len(CUT_DURATIONS)} cuts made the edge slow"


run_case(check_cuts)
