#!/usr/bin/env python3
"""An encoder that starts after another has ended repeats nothing, so the channel must have all its pictures.

ffmpeg pushes files faster than real time, so the times of the uploads suggest that the sessions overlap.
The files alternate between two picture sizes. Twelve runs exceed the publisher's limit of sessions.
"""
from ingest_harness import *


def check_successive_encoders() -> list[str]:
    sources = ["small.mp4", "large.mp4"]
    encode_source(sources[0], 20)
    encode_source(sources[1], 20, size="320x180")
    publisher, violations = Publisher("--events", "events"), []
    for channel, run_count, duration in (("two", 2, 20), ("twelve", 12, 6)):
        for run_index in range(run_count):
            url = f"{publisher.get_url(channel)}/@{run_index}"
            run_ffmpeg("-i", sources[run_index % 2], "-frames:v", 25 * duration, "-map", "0:v", "-map", "0:v", "-c", "copy", "-f", "hls", "-hls_time", 2, "-method", "PUT",
                       "-var_stream_map", "v:0 v:1", "-master_pl_name", "master.m3u8", "-hls_segment_filename", f"{url}/%v/%d.ts", f"{url}/%v/index.m3u8")
            time.sleep(0.3)
        violations += check_saved_duration("events", channel, run_count * duration)
    return violations


run_case(check_successive_encoders)
