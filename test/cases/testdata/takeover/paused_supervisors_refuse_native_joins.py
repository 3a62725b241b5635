#!/usr/bin/env python3
"""Pauses the supervisor of the only edge, and starts a native viewer before and 5 s into the pause. The control omits the pause."""
import collections
import json
import signal
import subprocess
import threading
import time

from takeover_harness import IS_CONTROL, Region, run_case, wait_until

MIN_SEGMENT_COUNT = 3


def start_viewer(region: Region) -> collections.Counter[str]:
    """Returns the counts of the viewer's events, which a thread updates."""
    counts: collections.Counter[str] = collections.Counter()
    process = subprocess.Popen([region.executable, "watch", "final", "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def read_events() -> None:
        for line in process.stdout or ():
            counts[json.loads(line).get("event")] += 1

    threading.Thread(target=read_events, daemon=True).start()
    return counts


def check_join() -> tuple[bool, str]:
    region = Region(1, steering_count=1).start("--channel final --renditions 400kbps --history 20s")
    early = start_viewer(region)
    wait_until(lambda: early["segment"] >= MIN_SEGMENT_COUNT, 30, "the first viewer's segments")
    time.sleep(2)  # A node expects notices only after one that states traffic.
    if not IS_CONTROL:
        region.supervisors["machine1"].send_signal(signal.SIGSTOP)
    time.sleep(5)
    early_count, late = early["segment"], start_viewer(region)
    time.sleep(10)
    if early["segment"] - early_count < MIN_SEGMENT_COUNT:
        raise RuntimeError(f"the first viewer has stopped: {early}")
    return late["segment"] < MIN_SEGMENT_COUNT, f"the new viewer got {late['segment']} segments and {late['retry_after']} refusals"


run_case(check_join)
