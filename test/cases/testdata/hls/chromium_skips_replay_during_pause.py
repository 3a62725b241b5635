#!/usr/bin/env python3
"""After a pause, Chromium's own player must continue the replay of a live stream at the same position.

The picture's height changes 24 s after the position, and the player pauses for 30 s on the overflow CDN.
--control plays from an edge, where it skips only its buffer of about 6 s.
"""
from hls_harness import *

deployment = Deployment(edge_counts=(1,), has_cdn=True, needs_players=True)
deployment.start_ingest()
deployment.start_cdn()
late_directory = encode_media("late", 140, "mpegts", videos=((256, 144, "100k"),))
Encoder(deployment, encode_media("early", 24, "mpegts", videos=((160, 90, "100k"),))).start_push(history_count=12)
deployment.wait_for_sequence(12)
Encoder(deployment, late_directory).start_push(history_count=20)
deployment.wait_for_sequence(32)
deployment.wait_for_cdn()
player = Player(Browser(deployment), "native").start_playback(deployment.get_join_url(query="replay=1h" if IS_CONTROL else "replay=1h&start=cdn"), True)
wait_until(player.list_playing_samples, 30, "playback starts")
player.evaluate_expression("video.pause()")
time.sleep(30)
player.evaluate_expression("video.play()")
time.sleep(6)
heights = {sample["height"] for sample in player.list_playing_samples() if sample["time"] > time.time() - 3}
report_result(heights != {90}, f"after the pause the player shows the heights {heights}, expected 90; errors: {player.list_errors()}")
