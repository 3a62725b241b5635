#!/usr/bin/env python3
"""An encoder whose playlist lists every segment repeats one upload and its playlist after EXT-X-ENDLIST, as a retry does.

Expected: the repeat is discarded. --control repeats nothing.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def check_case():
    encode_source("source.mp4", 10)
    segments = segment_source("source.mp4", "video")
    uploads = schedule_track("video", segments, window_length=100)
    if not IS_CONTROL:
        uploads += [(10.5, path, body) for _, path, body in uploads[-4:-2]]
    if push_uploads(Publisher(), "final", [(0, "master.m3u8", format_multivariant("video/index.m3u8"))] + uploads):
        raise SetupError("an upload was refused")
    time.sleep(14)
    indexes = {segment.body: index for index, segment in enumerate(segments)}
    replay = [indexes.get(segment.body, "gap") for segment in download_replay("final")]
    return [f"the replay is {replay}, expected each segment once"] * (replay != list(range(len(segments))))


run_case(check_case)
