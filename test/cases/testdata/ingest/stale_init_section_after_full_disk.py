#!/usr/bin/env python3
"""An fMP4 encoder restarts with another resolution while the spool's disk is full. Space is freed, and 6 s later the publisher crashes and restarts.

Expected: every segment is served with the initialization section of its own encoder. --control leaves the disk alone.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def check_case():
    encode_source("first.mp4", 4)
    encode_source("second.mp4", 22, size="320x180")
    first, second = (segment_source(name + ".mp4", name, extension="m4s") for name in ("first", "second"))
    os.mkdir("disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", "disk"], check=True)
    os.mkdir("disk/spool")
    os.symlink("disk/spool", "spool")
    publisher = Publisher()
    push_uploads(publisher, "final", [(0, "master.m3u8", format_multivariant("video/index.m3u8"))] + schedule_track("video", first, is_ended=False))
    time.sleep(0.5)

    def push_interval(start, end):
        push_uploads(publisher, "final", [(seconds - start, path, body) for seconds, path, body in schedule_track("video", second) if start < seconds <= end])
        time.sleep(0.5)

    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", "of=disk/filler", "bs=4k"], capture_output=True)
    push_interval(0.5, 8.5)
    if not IS_CONTROL:
        os.remove("disk/filler")
    push_interval(8.5, 14.5)
    publisher.stop_process(signal.SIGKILL)
    publisher.start_process()
    push_interval(14.5, 30)
    time.sleep(3)
    saved = download_replay("final")
    print(format_timeline(saved), publisher.get_status("final"))
    pictures = {digest for segment in saved if not segment.is_gap for digest in list_frame_digests(segment.init_section + segment.body)}
    lost_indexes = [index for index, segment in enumerate(second) if index >= 7 and not pictures.issuperset(list_frame_digests(segment.init_section + segment.body))]
    is_stale = saved[-1].init_section == saved[0].init_section
    return [f"the pictures of the segments {lost_indexes} are not in the replay"] * bool(lost_indexes) + ["the last segment has the first encoder's initialization section"] * is_stale


run_case(check_case)
