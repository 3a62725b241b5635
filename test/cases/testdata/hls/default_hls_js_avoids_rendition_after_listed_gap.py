#!/usr/bin/env python3
"""One missing upload must not hold hls.js, with its default settings, at a low rendition in a replay.

The encoder omits one segment of its two higher renditions, so their playlists list a gap. --control uploads it.
"""
from hls_harness import *

deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
encoder = Encoder(deployment, encode_media("media", 120, "mpegts")).start_push(history_count=4)
deployment.wait_for_sequence(7)
player = Player(Browser(deployment), "hls.js").start_playback(deployment.get_join_url(query="replay=10s"), True)
wait_until(lambda: player.evaluate_expression("video.videoHeight") == 180, 30, "hls.js plays the highest rendition")
late_index = encoder.next_index + 1
encoder.get_delay = lambda track, index: None if index == late_index and track != "0" and not IS_CONTROL else 0
time.sleep(40)
height = max(sample["height"] for sample in player.list_samples()[-50:])
report_result(height < 180, f"after 40 s hls.js plays a height of {height}; the renditions have 90, 144 and 180; errors: {player.list_errors()[:3]}")
