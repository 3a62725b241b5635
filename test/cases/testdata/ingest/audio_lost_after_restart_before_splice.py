#!/usr/bin/env python3
"""A publisher is down for the last audio upload before a marked splice, and back for the last video upload before it.

Expected: the 30 s of audio after the splice are carried. --control leaves the restart out. The
timestamps go back at the splice, and the video is 1 s behind the audio.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *

TIMESTAMP_OFFSET, VIDEO_DELAY = 0, 1


def build_track(name, option):
    before = segment_source("first.mp4", name + "-first", option, "-output_ts_offset", 100)[:4]
    after = segment_source("second.mp4", name + "-second", option, "-output_ts_offset", TIMESTAMP_OFFSET)[:15]
    return before + [dataclasses.replace(segment, uri="second-" + segment.uri, is_discontinuity=index == 0) for index, segment in enumerate(after)]


def check_case():
    encode_source("first.mp4", 8)
    encode_source("second.mp4", 30, "-vf", "hflip")
    uploads = [(0, "master.m3u8", format_multivariant("video/index.m3u8", audio_paths=["audio/index.m3u8"]))]
    uploads += schedule_track("video", build_track("video", "-an"), VIDEO_DELAY) + schedule_track("audio", build_track("audio", "-vn"))
    publisher = Publisher()

    def push_interval(start, end):
        if push_uploads(publisher, "final", [(seconds - start, path, body) for seconds, path, body in uploads if start <= seconds < end]):
            raise SetupError("an upload was refused")

    start_time = time.monotonic()
    push_interval(0, 7.8)
    sleep_until(start_time + 7.8)
    if not IS_CONTROL:
        publisher.stop_process()
        publisher.start_process()
    push_interval(7.8 if IS_CONTROL else 8.1, 60)
    time.sleep(4)
    saved = download_replay("final", "TYPE=AUDIO")
    print(format_timeline(saved), publisher.get_status("final"))
    gap_count = sum(segment.is_gap for segment in saved[-15:])
    return [f"{gap_count} of the 15 audio files after the splice are gaps, expected 0"] * bool(gap_count)


run_case(check_case)
