#!/usr/bin/env python3
"""Chromium's own player must start, and then wait, if the encoder is down at its join and has two audio files for each video segment.

Playback begins 1.5 s after the player has loaded the stream. --control has one audio file for each.
"""
from hls_harness import *

deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
options = {"videos": ((160, 90, "100k"),), "languages": ("en",)}
encode_media("media", 100, **options)
shutil.rmtree("media/1")
os.rename(encode_media("audio", 100, segment_duration=2 if IS_CONTROL else 1, **options) + "/1", "media/1")
encoder = Encoder(deployment, "media")
upload_track, file_count = encoder.upload_track, 1 if IS_CONTROL else 2


def upload_files(track, index, is_last):
    for file_index in range(index * file_count, (index + 1) * file_count) if track == "1" else [index]:
        upload_track(track, file_index, is_last)


encoder.upload_track = upload_files
encoder.start_push(history_count=4)
deployment.wait_for_sequence(7)
player = Player(Browser(deployment), "native")
player.evaluate_expression('video.autoplay = false; video.preload = "auto"; video.onloadedmetadata = () => setTimeout(() => video.play(), 1500); 0')
encoder.stop_push()
player.start_playback(deployment.get_join_url())
time.sleep(14)
encoder.is_stopped = False
encoder.start_push()
time.sleep(12)
is_playing = any(sample["time"] > time.time() - 4 for sample in player.list_playing_samples())
report_result(not is_playing, f"12 s after the outage, Chromium {'plays' if is_playing else 'does not play'}; errors: {player.list_errors()}")
