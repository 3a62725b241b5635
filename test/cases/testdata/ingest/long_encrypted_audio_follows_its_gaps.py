#!/usr/bin/env python3
"""AES-128 audio files of 6 s arrive on time beside video segments of 2 s.

Expected: the audio playlist lasts as long as the video's, so that both have one timeline. --control cuts the audio every 2 s.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def check_case():
    encode_source("source.mp4", 18)
    video = encrypt_segments(segment_source("source.mp4", "video", "-an"), bytes(16))
    audio = encrypt_segments(segment_source("source.mp4", "audio", "-vn", segment_duration=2 if IS_CONTROL else 6), bytes(16))
    multivariant, publisher = format_multivariant("video/index.m3u8", audio_paths=["audio/index.m3u8"]), Publisher()
    if push_uploads(publisher, "final", [(0, "master.m3u8", multivariant)] + schedule_track("video", video) + schedule_track("audio", audio)):
        raise SetupError("an upload was refused")
    wait_until(lambda: publisher.get_status("final")["ended"], 25, "the stream has not ended")
    time.sleep(2)
    saved = download_replay("final", "TYPE=AUDIO")
    print(format_timeline(saved))
    listed_duration = sum(segment.duration for segment in saved)
    return [f"the audio playlist lasts {listed_duration:.1f} s, expected 18 s"] * (abs(listed_duration - 18) > 1)


run_case(check_case)
