#!/usr/bin/env python3
"""A pull starts three segments behind on a redundant stream with equal bytes. Only the primary answers the second of them with status 404.
With --restart, that segment is instead the second that the publisher fetches after a clean restart of 6 s. --control omits the failure."""
import sys
import time

from ingest_harness import IS_CONTROL, Publisher, run_case, sleep_until
from redundant_origin import Server, encode_tracks, measure_missing_durations, publish_multivariant
from sample_checker import describe_status, wait_for_end

HAS_RESTART = "--restart" in sys.argv


def check_replay():
    tracks, failing_path = encode_tracks("media", 30), "/0/9.ts" if HAS_RESTART else "/0/3.ts"
    start_time = time.monotonic() - 8.2
    primary, backup = Server(tracks, start_time, lambda path, seconds: not IS_CONTROL and path == failing_path), Server(tracks, start_time)
    publisher = Publisher("--channel", "final", "--pull", publish_multivariant(primary, backup), "--end-delay", "1s")
    if HAS_RESTART:
        sleep_until(start_time + 15.5)
        publisher.stop_process()
        sleep_until(start_time + 21.5)
        publisher.start_process()
    wait_for_end(publisher, "final")
    _, video_duration = measure_missing_durations("final")
    print("primary:", *primary.requests, "\nbackup:", *backup.requests, "\n" + describe_status(publisher))
    return [f"{video_duration} s of the video are gaps or filler, and the backup got {len(backup.requests)} requests for segments"] * (video_duration > 0)


run_case(check_replay)
