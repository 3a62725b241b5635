#!/usr/bin/env python3
"""A replay in Shaka Player with its default settings must pass the 20 s of gaps that a restore of all replicas has left.

The failure is a freeze or a critical error. It depends on timing, so the script runs PLAYER_COUNT players. --control restarts the replicas without a restore.
"""
import shutil
import signal
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Player, report_result
from live_ffmpeg import start_ffmpeg

PLAYER_COUNT = 8
MAX_FREEZE_SECONDS = 25
REPLICA_NAMES = ["origin-1", "origin-2", "origin-3"]

deployment = Deployment(needs_players=True, has_common_port=True)
deployment.start_ingest()
start_ffmpeg(deployment)
browser = Browser(deployment)
deployment.wait_for_sequence(8)
shutil.copytree("data", "backup")
deployment.wait_for_sequence(18)
for name in REPLICA_NAMES:
    deployment.stop_process(name, signal.SIGTERM)
if not IS_CONTROL:
    shutil.rmtree("data")
    shutil.copytree("backup", "data")
for name in REPLICA_NAMES:
    deployment.start_node(name)
deployment.wait_for_sequence(22)
players = [Player(browser, "shaka").start_playback(deployment.get_join_url(query=f"replay={38 + index % 3}s"), True) for index in range(PLAYER_COUNT)]
time.sleep(45)
freezes = [max((length for _, length in player.list_freezes()), default=0) for player in players]
failure_count = sum(length > MAX_FREEZE_SECONDS or player.has_failed() for length, player in zip(freezes, players))
report_result(failure_count > 0, f"{failure_count} of {PLAYER_COUNT} players failed; longest freezes: {freezes}; errors: {[player.list_errors() for player in players]}")
