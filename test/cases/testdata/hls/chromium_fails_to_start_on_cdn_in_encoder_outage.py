#!/usr/bin/env python3
"""Chromium's own player must start on the overflow CDN, and then wait, if the encoder is down at its join.

Playback begins 1.5 s after the player has loaded the stream. --control joins on an edge.
"""
from hls_harness import *

deployment = Deployment(edge_counts=(1,), has_cdn=True, needs_players=True)
deployment.start_ingest()
deployment.start_cdn()
encoder = Encoder(deployment, encode_media("media", 100, "mpegts", videos=((160, 90, "100k"),))).start_push(history_count=4)
deployment.wait_for_sequence(7)
deployment.wait_for_cdn()
player = Player(Browser(deployment), "native")
player.evaluate_expression('video.autoplay = false; video.preload = "auto"; video.onloadedmetadata = () => setTimeout(() => video.play(), 1500); 0')
encoder.stop_push()
time.sleep(2)
player.start_playback(deployment.get_join_url(query="" if IS_CONTROL else "start=cdn"))
time.sleep(14)
encoder.is_stopped = False
encoder.start_push()
time.sleep(12)
is_playing = any(sample["time"] > time.time() - 4 for sample in player.list_playing_samples())
report_result(not is_playing, f"12 s after the outage, Chromium {'plays' if is_playing else 'does not play'}; errors: {player.list_errors()}")
