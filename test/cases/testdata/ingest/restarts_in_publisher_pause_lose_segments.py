#!/usr/bin/env python3
"""The segments of encoders that follow each other during a pause of the publisher must be in the channel or its missed media.

The uploads wait in socket buffers, so all runs seem to begin when the publisher resumes.
"""
from ingest_harness import *

RUN_COUNT = 5
RUN_DURATION = 4


def check_restarts_in_pause() -> list[str]:
    encode_source("source.mp4", RUN_COUNT * RUN_DURATION, "-an")
    publisher = Publisher("--events", "events")
    for run_index in range(RUN_COUNT):
        run_ffmpeg("-re", "-ss", run_index * RUN_DURATION, "-i", "source.mp4", "-frames:v", 25 * RUN_DURATION, "-c", "copy",
                   "-f", "hls", "-method", "PUT", "-ignore_io_errors", 1, "-timeout", 2, f"{publisher.get_url('final')}/@{run_index}/index.m3u8")
        time.sleep(0.5)
        publisher.process.send_signal(signal.SIGSTOP)
    publisher.process.send_signal(signal.SIGCONT)
    return check_saved_duration("events", "final", RUN_COUNT * RUN_DURATION, ("acknowledged", "missed"))


run_case(check_restarts_in_pause)
