#!/usr/bin/env python3
"""Eight pulls start 3 to 5 s before the first segment of their redundant streams, whose two servers have their own timestamps. Nothing fails.
Both servers list their first audio segment 0.6 s after their first video segment. --control starts the pulls after both."""
import time

from ingest_harness import IS_CONTROL, Publisher, run_case
from redundant_origin import Server, encode_tracks, measure_missing_durations, publish_multivariant
from sample_checker import wait_for_end

CHANNEL_COUNT = 8


def check_replays():
    tracks, channels = [encode_tracks("primary", 24), encode_tracks("backup", 24, "-output_ts_offset 500")], {}
    for index in range(CHANNEL_COUNT):
        start_time, channel = time.monotonic() + (-1 if IS_CONTROL else 3 + 0.3 * index), f"channel-{index}"
        servers = [Server(own, start_time, lambda path, seconds: path.startswith("/1/") and seconds < 0.6) for own in tracks]
        channels[channel] = servers, Publisher("--channel", channel, "--pull", publish_multivariant(*servers), "--end-delay", "1s", port=26500 + index, spool=channel)
    silent_count = 0
    for channel, (servers, publisher) in channels.items():
        wait_for_end(publisher, channel)
        silent_count += measure_missing_durations(channel)[0] > 20
        print("primary:", *servers[0].requests, "\nbackup:", *servers[1].requests, "\n", publisher.get_status(channel))
    return [f"{silent_count} of {CHANNEL_COUNT} channels have no sound for their whole stream"] * (silent_count > 0)


run_case(check_replays)
