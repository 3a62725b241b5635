#!/usr/bin/env python3
"""With one process for each rendition, a rendition must return after a restart of its process.

The restarted process counts its segments from 0, and continues the common timestamps.
"""
from ingest_harness import *


def check_restarted_rendition() -> list[str]:
    encode_source("source.mp4", 24)
    segments = segment_source("source.mp4", "video")
    restarted = [dataclasses.replace(segment, uri=f"{index}.ts") for index, segment in enumerate(segments[6:])]
    uploads = [(0, "master.m3u8", format_multivariant("0/index.m3u8", "1/index.m3u8")), *schedule_track("0", segments, is_ended=False)]
    uploads += schedule_track("1", segments[:4], is_ended=False) + schedule_track("1", restarted, delay=12, is_ended=False)
    if push_uploads(Publisher(), "final", uploads):
        raise SetupError("an upload was refused")
    wait_until(lambda: len(download_replay("final")) >= len(segments), 15, "the first rendition is incomplete")
    last_pictures = list_frame_digests(b"".join(segment.body for segment in download_replay("final", 1)[8:]))
    if last_pictures != list_frame_digests(b"".join(segment.body for segment in segments[8:])):
        return ["the restarted rendition has not returned"]
    return []


run_case(check_restarted_rendition)
