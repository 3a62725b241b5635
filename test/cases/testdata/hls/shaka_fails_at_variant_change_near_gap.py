#!/usr/bin/env python3
"""Shaka Player must not report error 1011 if its page changes the variant near the gap that a publisher's restart leaves, as in an upgrade.

The error depends on timing, so the script runs PLAYER_COUNT players through RESTART_COUNT restarts. --control restarts nothing.
"""
import signal
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Player, report_result, wait_until
from live_ffmpeg import start_ffmpeg

PLAYER_COUNT, RESTART_COUNT = 8, 4
SELECT_NEXT_VARIANT = """() => {
  const tracks = player.getVariantTracks();
  player.configure("abr.enabled", false);
  player.selectVariantTrack(tracks[(tracks.findIndex(({ active }) => active) + 1) % tracks.length]);
}"""


def list_errors() -> list[str]:
    return [text for player in players for _, text in player.list_errors() if text.startswith("FATAL 1011")]


deployment = Deployment(edge_counts=(2,), needs_players=True, has_common_port=True)
deployment.start_ingest()
start_ffmpeg(deployment)
browser = Browser(deployment)
deployment.wait_for_sequence(4)
players = [Player(browser, "shaka").start_playback(deployment.get_join_url()) for _ in range(PLAYER_COUNT)]
for index, player in enumerate(players):
    wait_until(player.list_playing_samples, 30, "playback starts")
    player.evaluate_expression(f"setInterval({SELECT_NEXT_VARIANT}, {1500 + 300 * index})")
for _ in range(RESTART_COUNT):
    if not IS_CONTROL:
        deployment.stop_process("publisher", signal.SIGTERM)
        time.sleep(2)
        deployment.start_ingest()
    time.sleep(12)
    if list_errors():
        break
report_result(bool(list_errors()), f"the players' errors are {[player.list_errors() for player in players]}")
