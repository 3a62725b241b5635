#!/usr/bin/env python3
"""One failed upload at an advertisement's start also loses the rendition's first segment after it.

Two renditions; the advertisement has its own timestamps. Rendition 0, which is uploaded first, loses the advertisement's first segment.
Expected: every segment that was uploaded is in the replay once. --control loses the advertisement's second segment.
--repeated-audio has one rendition and separate audio, and loses the advertisement's last video segment.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def build_track(name, option, size):
    encode_source(name + ".mp4", 28, size=size)
    program = segment_source(name + ".mp4", name + "-program", option, "-output_ts_offset", 1000)[:14]
    advertisement = [dataclasses.replace(segment, uri="ad-" + segment.uri) for segment in segment_source(name + ".mp4", name + "-advertisement", option)[:4]]
    segments = program[:4] + advertisement + program[8:]
    segments[4].is_discontinuity = segments[8].is_discontinuity = True
    return segments


def check_case():
    has_audio = "--repeated-audio" in sys.argv
    first, second = build_track("first", "-an", "160x90"), build_track("second", "-vn" if has_audio else "-an", "192x108")
    first[5 if IS_CONTROL else 7 if has_audio else 4].body = b""
    multivariant = format_multivariant("0/index.m3u8", audio_paths=["1/index.m3u8"]) if has_audio else format_multivariant("0/index.m3u8", "1/index.m3u8")
    publisher = Publisher()
    push_uploads(publisher, "final", [(0, "master.m3u8", multivariant)] + schedule_track("0", first) + schedule_track("1", second, delay=-0.1 if has_audio else 0.05))
    time.sleep(4)
    print("status:", publisher.get_status("final"))
    sent, received = (second, download_replay("final", "TYPE=AUDIO")) if has_audio else (first, download_replay("final"))
    indexes = [None if segment.is_gap or "#EXT-X-SPILLWAY-FILLER" in segment.tags else [other.body for other in sent].index(segment.body) for segment in received]
    print("index of each received segment:", indexes)
    if has_audio:
        repeated = sorted({index for index in indexes if index is not None and indexes.count(index) > 1})
        return [f"the audio files {repeated} are delivered twice"] * bool(repeated)
    missing = [index for index, segment in enumerate(sent) if segment.body and index not in indexes]
    return [f"the segments {missing} were uploaded in time with status 200, and are filler or gaps in the replay"] * bool(missing)


run_case(check_case)
