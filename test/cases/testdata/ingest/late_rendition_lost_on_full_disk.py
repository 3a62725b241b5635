#!/usr/bin/env python3
"""One rendition's segment arrives 4 s late while the spool's disk is full and the origin is reachable.

Expected: it is uploaded from memory like the others, and fills its gap in the replay. --control leaves the disk alone.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def check_case():
    encode_source("low.mp4", 16)
    encode_source("high.mp4", 16, size="320x180")
    low, high = segment_source("low.mp4", "low"), segment_source("high.mp4", "high")
    os.mkdir("disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", "disk"], check=True)
    os.mkdir("disk/spool")
    os.symlink("disk/spool", "spool")
    publisher = Publisher()
    uploads = [(0, "master.m3u8", format_multivariant("low/index.m3u8", "high/index.m3u8"))] + schedule_track("low", low) + schedule_track("high", high)
    uploads = [(seconds + 4 * (path == "high/3.ts"), path, body) for seconds, path, body in uploads]
    refused_count = push_uploads(publisher, "final", [upload for upload in uploads if upload[0] < 5])
    time.sleep(1)
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", "of=disk/filler", "bs=4k"], capture_output=True)
    refused_count += push_uploads(publisher, "final", [(seconds - 5, path, body) for seconds, path, body in uploads if seconds >= 5])
    time.sleep(4)
    indexes = {segment.body: index for index, segment in enumerate(high)}
    replay = [indexes.get(segment.body, "gap") for segment in download_replay("final", 1)]
    return [f"rendition 1 is {replay}, expected no gap; {refused_count} uploads were refused"] * (replay != list(range(len(high))))


run_case(check_case)
