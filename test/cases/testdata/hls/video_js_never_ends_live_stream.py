#!/usr/bin/env python3
"""The encoder ends its stream cleanly. video.js, which plays it live, must end. --control plays it with hls.js."""
import time
from hls_harness import *

deployment = Deployment(needs_players=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 30, languages=("en",))).start_push(history_count=4, total_count=14, has_end=True)
deployment.wait_for_sequence(5)
player = Player(Browser(deployment), "hls.js" if IS_CONTROL else "video.js").start_playback(deployment.get_join_url())
wait_until(player.list_playing_samples, 30, "playback starts")
deployment.wait_for_sequence(15)
time.sleep(10)
sample = player.list_samples()[-1]
report_result(not sample["has_ended"], f"10 s after the end, has_ended is {sample['has_ended']}, with {sample['buffer']:.1f} s in the buffer")
