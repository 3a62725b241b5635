#!/usr/bin/env python3
"""edge-3 and edge-4 drain together with 8 and 2 viewers, and the other two edges have 12 free slots. The control drains them in turn."""
import sys
import time

from takeover_harness import IS_CONTROL, Player, Region, count_events, run_case


def check_drain() -> tuple[bool, str]:
    region = Region(4, max_viewers=10).start()
    Player.headers = {} if "--generic" in sys.argv else {"User-Agent": "Lavf/60.16.100"}
    players = [Player(region, region.join_edge(number, f"viewer-{number}-{index}"), f"100.64.{number}.{index + 1}")
               for number, count in ((3, 8), (4, 2), (1, 4), (2, 4)) for index in range(count)]
    time.sleep(6)
    if count_events(players, 0):
        raise RuntimeError(f"requests failed before the drain: {count_events(players, 0)}")
    start_time = time.time()
    for names in ("edge-4", "edge-3") if IS_CONTROL else ("edge-3 edge-4",):
        exit_code, output = region.run_operator_command(f"drain {names} --deadline 20s")
        print(exit_code, output, f"after {time.time() - start_time:.1f} s")
        time.sleep(8)
    time.sleep(8)
    print(region.run_operator_command("status edge")[1])
    wait = max(player.get_longest_wait(start_time) for player in players)
    return exit_code != 0 or wait > 6, f"`drain` exited with {exit_code}; longest wait {wait} s; events: {count_events(players, start_time)}"


run_case(check_drain)
