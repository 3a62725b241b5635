#!/usr/bin/env python3
"""A pause of the publisher loses segments, and switches back and forth between two healthy encoders.

Each of 10 channels has two ffmpeg processes, 5 s apart, with three renditions. The publisher gets SIGSTOP for 8 s, three times.
Every upload is received afterwards. Expected: no rendition has a gap in the replay. --control has no standby.
The encoders use the same file names, unless --own-directory is given.
"""
import sys
sys.dont_write_bytecode = True
import concurrent.futures
from ingest_harness import *

CHANNELS = [f"{extension}-{index}" for extension in ("ts", "m4s") for index in range(5)]


def push_source(url, extension):
    container = ["-hls_segment_type", "fmp4", "-hls_fmp4_init_resend", 1] * (extension == "m4s")
    return start_ffmpeg("-re", "-i", "source.mp4", *["-map", "0:v", "-map", "0:a"] * 3, "-c", "copy", "-b:v:0", "100k", "-b:v:1", "200k", "-b:v:2", "300k", "-f", "hls", "-hls_time", 2,
                        *container, "-method", "PUT", "-ignore_io_errors", 1, "-timeout", 2, "-master_pl_name", "master.m3u8", "-master_pl_publish_rate", 1,
                        "-var_stream_map", "v:0,a:0 v:1,a:1 v:2,a:2", "-hls_segment_filename", f"{url}/%v/%d.{extension}", url + "/%v/index.m3u8")


def check_case():
    encode_source("source.mp4", 90, "-b:v", "40k")
    publisher = Publisher()
    for directory in [""] + ["/backup" * ("--own-directory" in sys.argv)] * (not IS_CONTROL):
        for channel in CHANNELS:
            push_source(publisher.get_url(channel) + directory, channel.split("-")[0])
        time.sleep(5.3)
    for _ in range(3):
        publisher.process.send_signal(signal.SIGSTOP)
        time.sleep(8)
        publisher.process.send_signal(signal.SIGCONT)
        time.sleep(11)
    if read_file("ffmpeg.log"):
        print(f"the run shows nothing, because an upload has failed: {read_file('ffmpeg.log')[:200]}")
        return []
    streams = [(channel, index) for channel in CHANNELS for index in range(3)]
    gap_counts = {}
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        for (channel, index), segments in zip(streams, executor.map(lambda stream: download_replay(*stream), streams)):
            if gap_count := sum(segment.is_gap for segment in segments):
                gap_counts[channel] = gap_counts.get(channel, 0) + gap_count
                print(channel, index, format_timeline(segments), "takeovers:", publisher.get_status(channel)["takeover_count"])
    return [f"{sum(gap_counts.values())} segments are gaps in {len(gap_counts)} of {len(CHANNELS)} channels, although no upload failed"] * bool(gap_counts)


run_case(check_case)
