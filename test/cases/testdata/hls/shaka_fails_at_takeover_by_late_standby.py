#!/usr/bin/env python3
"""Shaka Player must pass the takeover by a standby publisher without a critical error.

The standby starts 10 s after the death of the primary. --control restarts the primary.
"""
import time
from hls_harness import IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, fetch_url, report_result, wait_until

deployment = Deployment(edge_counts=(2,), needs_players=True)
deployment.start_ingest()
media_directory = encode_media("media", 100, "mpegts", videos=((160, 90, "60k"), (160, 90, "120k")), frame_rate="10")
encoder = Encoder(deployment, media_directory).start_push(history_count=3)
deployment.wait_for_sequence(5)
browser = Browser(deployment)
players = [Player(browser, "shaka").start_playback(deployment.get_join_url()) for _ in range(3)]
for player in players:
    wait_until(player.list_playing_samples, 30, "playback starts")
time.sleep(10)
encoder.stop_push()
deployment.stop_process("publisher")
time.sleep(10)
spool_directory = "spool" if IS_CONTROL else "standby-spool"
deployment.start_publisher("--listen", "127.0.0.1:8081", "--spool", spool_directory)
wait_until(lambda: fetch_url("http://127.0.0.1:8081/status").status, 10, "the publisher listens")
with open(f"{spool_directory}/ingest.token") as token_file:
    deployment.ingest_url = f"http://127.0.0.1:8081/token/{token_file.read().strip()}/ingest/"
Encoder(deployment, media_directory).start_push()
time.sleep(16)
report_result(any(player.has_failed() for player in players), f"errors and freezes: {[(player.list_errors(), player.list_freezes()[1:]) for player in players]}")
