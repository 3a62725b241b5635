#!/usr/bin/env python3
"""A pull starts on a redundant stream whose two servers have their own timestamps. The primary's audio playlist gets status 404 for the first 3 s.
With --locked, both servers have equal timestamps. --control omits the failures."""
import sys
import time

from ingest_harness import IS_CONTROL, Publisher, run_case
from redundant_origin import Server, encode_tracks, measure_missing_durations, publish_multivariant
from sample_checker import describe_status, wait_for_end


def check_replay():
    primary_tracks, backup_tracks = encode_tracks("primary", 30), encode_tracks("backup", 30, "" if "--locked" in sys.argv else "-output_ts_offset 500")
    start_time = time.monotonic() - 1
    primary = Server(primary_tracks, start_time, lambda path, seconds: not IS_CONTROL and path.startswith("/1/") and seconds < 4)
    backup = Server(backup_tracks, start_time)
    publisher = Publisher("--channel", "final", "--pull", publish_multivariant(primary, backup), "--end-delay", "1s")
    wait_for_end(publisher, "final")
    audio_duration, video_duration = measure_missing_durations("final")
    print("primary:", *primary.requests, "\nbackup:", *backup.requests, "\n" + describe_status(publisher))
    return [f"{audio_duration} s of the audio and {video_duration} s of the video are gaps or filler, in a stream of 30 s"] * (audio_duration > 10)


run_case(check_replay)
