#!/usr/bin/env python3
"""hls.js must start a replay whose start position is inside a gap.

Three players start 1 s apart in the stream, so that at least one starts in the gap. --control uploads every segment.
"""
import time
from hls_harness import IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, report_result, wait_until

GAP_INDEX = 8
deployment = Deployment(edge_counts=(2,), needs_players=True)
deployment.start_ingest()
encoder = Encoder(deployment, encode_media("media", 100, "mpegts", videos=((160, 90, "60k"), (160, 90, "120k")), frame_rate="10"))
encoder.get_delay = lambda track, index: None if index == GAP_INDEX and not IS_CONTROL else 0
encoder.start_push(history_count=7)
browser = Browser(deployment)
players = [Player(browser, name) for name in ("hls.js",) * 3 + ("hls.js-configured",) * 3]
deployment.wait_for_sequence(13)
entry_count = encoder.next_index
wait_until(lambda: encoder.next_index > entry_count, 5, "the next entry is uploaded")
time.sleep(0.5)
for index, player in enumerate(players):
    player.start_playback(deployment.get_join_url(query=f"replay={2 * (encoder.next_index - GAP_INDEX) - index % 3}s"), True)
time.sleep(30)
samples = [player.list_samples()[-1] for player in players]
report_result(any(sample["frame_count"] == 0 for sample in samples),
              f"name, frame count and position: {[(player.name, sample['frame_count'], sample['position']) for player, sample in zip(players, samples)]}")
