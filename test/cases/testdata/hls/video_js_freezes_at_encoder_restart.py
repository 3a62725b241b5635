#!/usr/bin/env python3
"""video.js must play through the restarts of an MPEG-TS encoder with separate audio that has uploaded only the lowest rendition of its last segment.

The freeze depends on timing, so the script runs PLAYER_COUNT players. With --control the last segments are complete.
"""
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, report_result, wait_until

PLAYER_COUNT = 8
MAX_FREEZE_SECONDS = 5


def start_encoder(segment_count: int, history_count: int = 0) -> Encoder:
    encoder = Encoder(deployment, "media")
    encoder.get_delay = lambda track, index: None if track != "0" and index == segment_count - 1 and not IS_CONTROL else 0
    return encoder.start_push(history_count, segment_count)


deployment = Deployment(edge_counts=(2,), needs_players=True)
deployment.start_ingest()
encode_media("media", 50, "mpegts", videos=((128, 72, "40k"), (128, 72, "90k")), languages=("en",), frame_rate="10")
browser = Browser(deployment)
players = [Player(browser, "video.js") for _ in range(PLAYER_COUNT)]
first_encoder = start_encoder(16, history_count=10)
deployment.wait_for_sequence(10)
for index, player in enumerate(players):
    player.start_playback(deployment.get_join_url(query=f"replay={8 + index}s"), True)
    time.sleep(0.3)
wait_until(lambda: all(player.list_playing_samples() for player in players), 30, "all players have started")
first_encoder.thread.join()
restart_time = time.time()
for _ in range(2):
    start_encoder(6).thread.join()
start_encoder(25)
time.sleep(22)
freezes = [[length for offset, length in player.list_freezes() if player.start_time + offset > restart_time] for player in players]
report_result(any(length > MAX_FREEZE_SECONDS for lengths in freezes for length in lengths), f"the players' freezes in seconds are {freezes}")
