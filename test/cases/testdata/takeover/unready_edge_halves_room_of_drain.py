#!/usr/bin/env python3
"""edge-4 has lost its path to the shields, so it runs but is not ready. edge-3 is drained with 7 viewers, and the other two edges have 12 free slots.

A successor must take the address after 4 s. In the control edge-4 is drained beforehand instead, so it offers no room either.
"""
import time

from takeover_harness import CORE_ADDRESS, IS_CONTROL, Player, Region, count_events, run_case, run_command, wait_until


def check_drain() -> tuple[bool, str]:
    region = Region(4, max_viewers=10).start()
    Player.headers = {"User-Agent": "Lavf/60.16.100"}
    players = [Player(region, region.join_edge(number, f"viewer-{number}-{index}"), f"100.64.{number}.{index + 1}")
               for number, count in ((3, 7), (1, 4), (2, 4)) for index in range(count)]
    if IS_CONTROL:
        region.run_operator_command("drain edge-4")
    else:
        run_command(f"ip -n machine4 route add blackhole {CORE_ADDRESS}")
    wait_until(lambda: region.read_log("machine4", 'availability changed.*"leaving":true'), 60, "edge-4 to leave")
    time.sleep(7)
    print(region.run_operator_command("status edge")[1])
    start_time = time.time()
    exit_code, output = region.run_operator_command("drain edge-3 --deadline 15s")
    duration = time.time() - start_time
    print(exit_code, output)
    holders = region.list_answering_machines(region.get_edge_host(3))
    time.sleep(8)
    wait = max(player.get_longest_wait(start_time) for player in players)
    return exit_code != 0, f"`drain` exited with {exit_code} after {duration:.1f} s; holder {holders}; longest wait {wait} s; events: {count_events(players, start_time)}"


run_case(check_drain)
