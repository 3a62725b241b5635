#!/usr/bin/env python3
"""Edges whose viewer_address is a name get service addresses by the guide's steps. The players' resolver still has the former record.

Either the players continue when they reconnect, or `restart` refuses. The control restarts with the unchanged file.
"""
import functools
import re
import socket
import time
from pathlib import Path

from takeover_harness import IS_CONTROL, Player, Region, count_events, run_case, run_command


class NamedRegion(Region):
    has_service_addresses = False

    def get_edge_host(self, number: int) -> str:
        return f"edge-{number}.test"

    def get_steering_host(self, number: int) -> str:
        return f"198.18.0.{number}"

    def format_node(self, name: str, address: str, host: str, port: int, rest: str = "") -> str:
        field = f', service_addresses: ["198.18.0.10{name[-1]}"]' if self.has_service_addresses and name.startswith("edge") else ""
        return re.sub(r", service_addresses: \[[^]]*\]", field, super().format_node(name, address, host, port, rest))

    def write_hosts(self) -> None:
        Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(f"198.18.0.{100 * self.has_service_addresses + n} edge-{n}.test\n" for n in self.numbers))


def check_restart() -> tuple[bool, str]:
    region = NamedRegion()
    region.write_hosts()
    run_command("mount --bind hosts /etc/hosts")
    # This process has the players, whose cached records outlast the case.
    socket.getaddrinfo = functools.cache(socket.getaddrinfo)
    region.start()
    players = [Player(region, region.join_edge(1 + index % 3, f"viewer-{index}"), f"100.64.0.{index + 1}") for index in range(12)]
    time.sleep(5)
    region.has_service_addresses = not IS_CONTROL
    region.write_hosts()
    region.write_config(region.format_config())
    print("reload:", *region.run_operator_command("reload"))
    exit_code, output = region.run_operator_command("restart edge")
    print("restart:", exit_code, output)
    start_time = time.time()
    for player in players:
        player.must_reconnect = True
    time.sleep(15)
    stopped_count = sum(player.get_longest_wait(start_time) > 10 for player in players)
    return stopped_count > 0, f"`restart` exited with {exit_code}; {stopped_count} of {len(players)} viewers stopped; failures: {count_events(players, start_time)}"


run_case(check_restart)
