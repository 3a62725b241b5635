#!/usr/bin/env python3
"""A replay in video.js with separate audio must pass a discontinuity after Content Steering has moved it to another edge.

These are steps 4 and 5 of the upgrade: `spillway restart edge`, and then a restart of the publisher, which leaves no gap.
The freeze depends on the order of a player's playlist reloads, so the script runs PLAYER_COUNT players. --control restarts no edge.
"""
import signal
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, report_result, wait_until

PLAYER_COUNT = 10
OBSERVATION_SECONDS = 30
MAX_FREEZE_SECONDS = 8

deployment = Deployment(edge_counts=(2,), needs_players=True, is_supervised=True, has_common_port=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 180, "mpegts", videos=((128, 72, "40k"),), languages=("en", "es"), frame_rate="10")).start_push(history_count=8)
deployment.wait_for_sequence(8)
browser = Browser(deployment)
players = [Player(browser, "video.js") for _ in range(PLAYER_COUNT)]
for player in players:
    player.start_playback(deployment.get_join_url(query="replay=10s"), True)
    time.sleep(0.3)
wait_until(lambda: all(player.list_playing_samples() for player in players), 30, "all players have started")
if not IS_CONTROL:
    print(deployment.run_command("restart", "edge"), end="")
deployment.wait_for_sequence(deployment.list_saves()[-1]["sequence"] + 2)
restart_time = time.time()
deployment.stop_process("publisher", signal.SIGTERM)
deployment.start_ingest()
time.sleep(OBSERVATION_SECONDS)
if not all(track.get("length") for save in deployment.list_saves() for track in save["renditions"] + save["tracks"]):
    raise RuntimeError("the restart of the publisher has left a gap")
freezes = [max((length for offset, length in player.list_freezes() if player.start_time + offset > restart_time), default=0) for player in players]
frozen_count = sum(length > MAX_FREEZE_SECONDS for length in freezes)
report_result(frozen_count > 0, f"{frozen_count} of {PLAYER_COUNT} players froze for over {MAX_FREEZE_SECONDS} s; longest freezes: {freezes}")
