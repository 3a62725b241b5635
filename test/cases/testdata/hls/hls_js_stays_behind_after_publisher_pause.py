#!/usr/bin/env python3
"""With its default settings, hls.js must be back within three segments of the live point after a pause of the publisher.

The publisher is stopped for 8 s, and the encoder then uploads its backlog. --control omits the pause.
"""
import signal, time
from hls_harness import *

deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 100, videos=((160, 90, "100k"),))).start_push(history_count=4)
deployment.wait_for_sequence(7)
player = Player(Browser(deployment), "hls.js").start_playback(deployment.get_join_url())
wait_until(player.list_playing_samples, 30, "playback starts")
time.sleep(4)
if not IS_CONTROL:
    deployment.processes["publisher"].send_signal(signal.SIGSTOP)
    time.sleep(8)
    deployment.processes["publisher"].send_signal(signal.SIGCONT)
time.sleep(10)
lags = []
for _ in range(20):
    lags.append(player.evaluate_expression("player.latestLevelDetails.edge - video.currentTime"))
    time.sleep(0.2)
report_result(max(lags) > 6.5, f"hls.js plays up to {max(lags):.1f} s behind the end of its playlist")
