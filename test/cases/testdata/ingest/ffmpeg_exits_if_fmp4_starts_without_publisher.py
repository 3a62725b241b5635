#!/usr/bin/env python3
"""ffmpeg with fMP4 exits if it starts while the publisher is down, because -ignore_io_errors does not cover its first initialization section.

Expected: the stream is saved once the publisher has returned. --control starts ffmpeg after that.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *

DOWNTIME_SECONDS = 20


def check_case() -> list[str]:
    encode_source("source.mp4", 60)
    publisher = Publisher()
    publisher.stop_process()
    if IS_CONTROL:
        publisher.start_process()
    encoder = start_ffmpeg("-re", "-i", "source.mp4", "-c", "copy", "-f", "hls", "-method", "PUT", "-ignore_io_errors", 1,
                           "-hls_segment_type", "fmp4", "-hls_fmp4_init_resend", 1, publisher.get_url("final") + "/index.m3u8")
    if not IS_CONTROL:
        if wait_until(lambda: encoder.poll() is not None, DOWNTIME_SECONDS):
            if b"Connection refused" not in read_file("ffmpeg.log"):
                raise SetupError("ffmpeg has failed for another reason: " + read_file("ffmpeg.log").decode())
            return [f"ffmpeg has exited with status {encoder.returncode}"]
        publisher.start_process()
    wait_until(lambda: publisher.get_status("final").get("entry_count", 0) >= 2, 30, "the publisher saves no entries")
    return []


run_case(check_case)
