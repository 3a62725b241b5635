#!/usr/bin/env python3
"""The video of a redundant stream's primary fails from 11 s on. Its audio and the backup, which has its own timestamps, stay healthy.
--control fails both tracks of the primary."""
import time

from ingest_harness import IS_CONTROL, Publisher, download_replay, run_case
from redundant_origin import Server, encode_tracks, measure_missing_durations, publish_multivariant
from sample_checker import count_absent, describe_status, join_segments, list_packets, list_replay_packets, list_streams, wait_for_end


def check_replay():
    primary_tracks, backup_tracks = encode_tracks("primary", 30), encode_tracks("backup", 30, "-output_ts_offset 500")
    start_time = time.monotonic() - 1
    primary, backup = Server(primary_tracks, start_time, lambda path, seconds: seconds > 11 and (IS_CONTROL or path.startswith("/0/"))), Server(backup_tracks, start_time)
    publisher = Publisher("--channel", "final", "--pull", publish_multivariant(primary, backup), "--end-delay", "1s")
    wait_for_end(publisher, "final")
    measure_missing_durations("final")
    print("primary:", *primary.requests, "\nbackup:", *backup.requests, "\n" + describe_status(publisher))
    # Both servers have the same samples.
    sent = [packet.digest for packet in list_packets(join_segments(primary_tracks[1]))]
    absent_count = count_absent(sent, [packet.digest for packet in list_replay_packets(download_replay("final", list_streams("final")[0]))])
    return [f"{absent_count * 1024 / 48000:.1f} s of audio that both servers had are not in the replay"] * (absent_count > 10)


run_case(check_replay)
