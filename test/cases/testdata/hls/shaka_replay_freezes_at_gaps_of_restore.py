#!/usr/bin/env python3
"""A replay in Shaka Player with its default settings must pass the 20 s of gaps that a restore of all replicas has left.

The failure is a freeze or a critical error. It depends on timing, so the script runs PLAYER_COUNT players. --control restarts the replicas without a restore.
--plain-server lists the same gaps without Spillway in the path.
"""
import os
import shutil
import signal
import sys
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Player, encode_media, report_result
from live_ffmpeg import start_ffmpeg

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "browser"))
from plain_server import PlainServer, add_stream  # noqa: E402

PLAYER_COUNT = 8
MAX_FREEZE_SECONDS = 25
# The player fails if its back-off for the audio ends while it loads that playlist again.
PLAYLIST_DELAY_SECONDS = 0.5
REPLICA_NAMES = ["origin-1", "origin-2", "origin-3"]


def restore_replicas() -> list[str]:
    deployment.start_ingest()
    start_ffmpeg(deployment)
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
    return [deployment.get_join_url(query=f"replay={38 + index % 3}s") for index in range(PLAYER_COUNT)]


def get_plain_state(seconds: float) -> tuple[int, bool]:
    time.sleep(PLAYLIST_DELAY_SECONDS)
    return 22 + int(seconds / 2), False


def start_plain_server() -> list[str]:
    directory = encode_media("media", 110, "mpegts", videos=((128, 72, "40k"), (128, 72, "100k")), languages=("es", "en"), frame_rate="10")
    PlainServer()
    url = add_stream(directory, get_plain_state, window_length=100,
                     get_tags=lambda _, index: "#EXT-X-START:TIME-OFFSET=6\n" * (index == 0) + "#EXT-X-GAP\n" * (8 <= index < 18))
    return [url] * PLAYER_COUNT


deployment = Deployment(needs_players=True, has_common_port=True)
browser = Browser(deployment)
urls = start_plain_server() if "--plain-server" in sys.argv else restore_replicas()
players = [Player(browser, "shaka").start_playback(url, True) for url in urls]
time.sleep(45)
freezes = [max((length for _, length in player.list_freezes()), default=0) for player in players]
failure_count = sum(length > MAX_FREEZE_SECONDS or player.has_failed() for length, player in zip(freezes, players))
report_result(failure_count > 0, f"{failure_count} of {PLAYER_COUNT} players failed; longest freezes: {freezes}; errors: {[player.list_errors() for player in players]}")
