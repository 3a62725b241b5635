#!/usr/bin/env python3
"""edge-3's machine is dead, and the other two edges share its viewers. edge-1, which has no viewers of its own, is drained.

edge-2 has room, so the viewers must move to it with their URLs, and `drain` must succeed. The control drains edge-3 instead of killing it.
"""
import sys
import time

from takeover_harness import IS_CONTROL, Player, Region, count_events, run_case


def check_drain() -> tuple[bool, str]:
    region = Region(3).start()
    Player.headers = {"User-Agent": "Lavf/60.16.100"} if "--pinned" in sys.argv else {}
    players = [Player(region, region.join_edge(3, f"viewer-{index}"), f"100.64.3.{index + 1}") for index in range(12)]
    time.sleep(3)
    if IS_CONTROL:
        print(*region.run_operator_command("drain edge-3"))
    else:
        region.kill_machine("machine3")
    time.sleep(6)
    if max(player.get_longest_wait(time.time() - 4) for player in players) > 3.5:
        raise RuntimeError("the viewers do not play before the drain")
    start_time = time.time()
    exit_code, output = region.run_operator_command("drain edge-1 --deadline 15s")
    duration = time.time() - start_time
    print(exit_code, output)
    time.sleep(10)
    print(region.run_operator_command("status edge-1 edge-2")[1])
    wait = max(player.get_longest_wait(start_time) for player in players)
    return exit_code != 0 or wait > 6, f"`drain` exited with {exit_code} after {duration:.1f} s; longest wait {wait} s; events: {count_events(players, start_time)}"


run_case(check_drain)
