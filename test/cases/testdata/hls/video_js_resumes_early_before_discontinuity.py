#!/usr/bin/env python3
"""With dvr=, video.js must resume where it has paused for 60 s, also if a discontinuity follows that position closely.

In a pause it loads only audio, and waits at the discontinuity for the video. Each reload meanwhile lowers the index of the waiting
segment, but the request reads that index in the old playlist. --control has no discontinuity.
"""
from hls_harness import *

HISTORY_COUNT = 80
deployment = Deployment(needs_players=True)
deployment.start_ingest()
encoder = Encoder(deployment, encode_media("media", 2 * HISTORY_COUNT + 140, "mpegts", videos=((96, 54, "40k"), (160, 90, "100k")), languages=("en",)))
encoder.get_tags = lambda track, index, first_index: "#EXT-X-DISCONTINUITY\n" if not IS_CONTROL and index - HISTORY_COUNT in (-20, 4, 9) else ""
encoder.start_push(history_count=HISTORY_COUNT)
player = Player(Browser(deployment), "video.js")
deployment.wait_for_sequence(HISTORY_COUNT + 1)
player.start_playback(deployment.get_join_url(query="dvr=2m"))
wait_until(player.list_playing_samples, 40, "playback starts")
time.sleep(2)
paused_position = player.evaluate_expression("video.pause(); video.currentTime")
time.sleep(60)
player.evaluate_expression("video.play(); 0")
time.sleep(10)
distance = player.evaluate_expression("video.currentTime") - paused_position
report_result(distance < 0, f"video.js plays {abs(distance):.0f} s {'before' if distance < 0 else 'after'} its paused position")
