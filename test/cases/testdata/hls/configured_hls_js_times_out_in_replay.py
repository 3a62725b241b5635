#!/usr/bin/env python3
"""With the settings of docs/guides/hls.md, hls.js must load a replay from a healthy edge without errors.

After its burst, a session gets one segment per 1.6 s, and the guide's maxTimeToFirstByteMs is 1500. --control uses the default settings.
"""
from hls_harness import *

deployment = Deployment(edge_counts=(2,), needs_players=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 200, videos=((160, 90, "100k"),))).start_push(history_count=60)
deployment.wait_for_sequence(61)
player = Player(Browser(deployment), "hls.js" if IS_CONTROL else "hls.js-configured").start_playback(deployment.get_join_url(query="replay=110s"), True)
wait_until(player.list_playing_samples, 30, "playback starts")
time.sleep(25)
timeout_count = sum("fragLoadTimeOut" in text for _, text in player.list_errors())
report_result(timeout_count >= 5, f"{timeout_count} segment requests timed out in 25 s")
