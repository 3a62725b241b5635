#!/usr/bin/env python3
"""A drain must not drop video.js, also if every edge of its multivariant playlist has stopped.

One region has 6 idle edges, and the channel has separate audio. The player's edge is drained and stopped three times. --control does that twice.
"""
import signal, time
from hls_harness import *

deployment = Deployment(edge_counts=(6,), needs_players=True, has_common_port=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 150, languages=("en",))).start_push(history_count=4)
deployment.wait_for_sequence(7)
player = Player(Browser(deployment), "video.js").start_playback(deployment.get_join_url())
wait_until(player.list_playing_samples, 30, "playback starts")
for _ in range(2 if IS_CONTROL else 3):
    edge_name = wait_until(lambda: (name := deployment.find_edge_name(player.get_segment_url())) in deployment.processes and name, 30, "the player uses a running edge")
    deployment.stop_process(edge_name, signal.SIGTERM)
time.sleep(20)
longest_freeze = max((length for start, length in player.list_freezes() if start > 0), default=0)
report_result(longest_freeze > 5, f"the longest freeze of video.js was {longest_freeze} s")
