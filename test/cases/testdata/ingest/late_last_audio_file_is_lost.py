#!/usr/bin/env python3
"""Every separate audio file arrives 3 s after its video, and the encoder then ends the stream.

Expected: audio that arrives in order within 10 s is saved for replay, including the last file. --control sends the audio on time.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def check_case():
    encode_source("source.mp4", 16)
    video, audio = segment_source("source.mp4", "video", "-an"), segment_source("source.mp4", "audio", "-vn")
    multivariant, publisher = format_multivariant("video/index.m3u8", audio_paths=["audio/index.m3u8"]), Publisher()
    if push_uploads(publisher, "final", [(0, "master.m3u8", multivariant)] + schedule_track("video", video) + schedule_track("audio", audio, 0 if IS_CONTROL else 3)):
        raise SetupError("an upload was refused")
    wait_until(lambda: publisher.get_status("final")["ended"], 25, "the stream has not ended")
    time.sleep(3)
    saved = download_replay("final", "TYPE=AUDIO")
    print(format_timeline(saved), publisher.get_status())
    saved_duration = sum(segment.duration for segment in saved if not segment.is_gap)
    return [f"the replay has {saved_duration:.1f} s of audio, expected 16 s"] * (saved_duration < 15.5)


run_case(check_case)
