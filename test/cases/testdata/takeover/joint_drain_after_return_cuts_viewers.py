#!/usr/bin/env python3
"""edge-3 is drained and returns, so edge-4 keeps some of its earlier viewers. Both are then drained together, with 14 viewers for 12 free slots.

The viewers must play until the deadline, and the command must not report success for those it has cut off. The control omits the first drain.
"""
import re
import threading
import time

from takeover_harness import IS_CONTROL, Player, Region, count_events, run_case, run_command


def check_drain() -> tuple[bool, str]:
    region = Region(4, max_viewers=20).start()
    players = [Player(region, region.join_edge(3, f"early-{index}"), f"100.64.9.{index + 1}") for index in range(8)]
    time.sleep(3)
    if not IS_CONTROL:
        for arguments in ("drain edge-3", "drain edge-3 --cancel", "status --wait 30s"):
            run_command(f"{region.executable} {arguments}")
    counts = [int(count) for count in re.findall(r"viewers (\d+)/20", region.run_operator_command("status edge")[1])]
    print("viewers before the further joins:", counts)
    if not IS_CONTROL and not 1 <= counts[3] <= 4:
        raise RuntimeError(f"edge-4 keeps {counts[3]} earlier viewers, expected 1 to 4")
    for number, count, target_count in zip(region.numbers, counts, (14, 14, 8, 6)):
        players += [Player(region, region.join_edge(number, f"viewer-{number}-{index}"), f"100.64.{number}.{index + 1}") for index in range(target_count - count)]
    time.sleep(6)
    print(region.run_operator_command("status edge")[1])
    start_time = time.time()
    threading.Thread(target=lambda: print(region.run_operator_command("drain edge-3 edge-4 --deadline 30s"), f"after {time.time() - start_time:.1f} s"), daemon=True).start()
    time.sleep(25)
    print(region.run_operator_command("status edge")[1], count_events(players, start_time), sep="\n")
    stopped_count = sum(player.get_longest_wait(start_time) > 8 for player in players)
    return stopped_count > 0, f"{stopped_count} of {len(players)} viewers stopped before the deadline of 30 s"


run_case(check_drain)
