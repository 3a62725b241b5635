#!/usr/bin/env python3
"""After a long pause of the publisher, ffmpeg's uploads that have waited in the listen queue are partly lost.

ffmpeg pushes five renditions in real time, and none of its uploads fails. The publisher gets SIGSTOP for 100 s.
Expected: each rendition's replay has the encoder's files in order. --control pauses for 20 s.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *

RENDITION_COUNT = 5


def check_case() -> list[str]:
    encode_source("source.mp4", 150, "-b:v", "40k")
    bodies = [segment.body for segment in segment_source("source.mp4", "media")]
    publisher = Publisher()
    url = publisher.get_url("final")
    start_ffmpeg("-re", "-i", "source.mp4", *["-map", "0:v", "-map", "0:a"] * RENDITION_COUNT, "-c", "copy", "-f", "hls", "-hls_time", 2, "-master_pl_name", "master.m3u8", "-master_pl_publish_rate", 1,
                 "-var_stream_map", " ".join(f"v:{index},a:{index}" for index in range(RENDITION_COUNT)),
                 "-method", "PUT", "-ignore_io_errors", 1, "-timeout", 2, "-hls_segment_filename", f"{url}/%v/%d.ts", f"{url}/%v/index.m3u8")
    wait_until(lambda: publisher.get_status("final").get("entry_count", 0) >= 3, 20, "three entries")
    time.sleep(1)
    publisher.process.send_signal(signal.SIGSTOP)
    time.sleep(20 if IS_CONTROL else 100)
    publisher.process.send_signal(signal.SIGCONT)
    time.sleep(15)
    if read_file("ffmpeg.log"):
        raise SetupError(f"ffmpeg has reported errors: {read_file('ffmpeg.log')[:200]!r}")
    print(publisher.get_status("final"))
    violations = []
    for index in range(RENDITION_COUNT):
        names = ["gap" if segment.is_gap else bodies.index(segment.body) for segment in download_replay("final", index)]
        violations += [f"rendition {index} is {' '.join(map(str, names))}"] * (names != list(range(len(names))))
    return violations


run_case(check_case)
