#!/usr/bin/env python3
"""Chromium's own player must start a replay at its position, also on the overflow CDN.

The player joins with replay=60s&start=cdn. --control omits start=cdn.
"""
from hls_harness import *

deployment = Deployment(edge_counts=(1,), has_cdn=True, needs_players=True)
deployment.start_ingest()
deployment.start_cdn()
# The picture's height tells the first 50 s from the rest.
Encoder(deployment, encode_media("early", 50, "mpegts", videos=((160, 90, "100k"),))).start_push(history_count=25)
deployment.wait_for_sequence(25)
Encoder(deployment, encode_media("late", 120, "mpegts", videos=((256, 144, "100k"),))).start_push(history_count=15)
deployment.wait_for_sequence(42)
deployment.wait_for_cdn()
player = Player(Browser(deployment), "native").start_playback(deployment.get_join_url(query="replay=60s" + ("" if IS_CONTROL else "&start=cdn")), True)
height = wait_until(player.list_playing_samples, 30, "playback starts")[0]["height"]
report_result(height != 90, f"the first picture has a height of {height}, and that at the requested position 90")
