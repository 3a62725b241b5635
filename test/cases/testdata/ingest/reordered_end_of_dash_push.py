#!/usr/bin/env python3
"""ffmpeg pushes DASH without a SegmentTimeline, and ends. It does not wait for responses, so its last uploads can arrive in any order.
A proxy delays by 0.2 s the last audio file, or with --mpd each dynamic MPD. The loss also occurs if the static MPD arrives last."""
import sys
import time

from ingest_harness import Publisher, run_case, wait_until
from sample_checker import H264, RecordingProxy, compare_replay, describe_status, format_source, run_encoder


def check_end():
    publisher = Publisher("--end-delay", "1s")
    proxy = RecordingProxy(publisher)

    def delay_upload(path, body):
        if "--mpd" in sys.argv:
            # ffmpeg sends a dynamic MPD with its sixth audio file, and the static one at once after the seventh.
            is_delayed = path.endswith(".mpd") and b'type="dynamic"' in body
        else:
            is_delayed = path == "chunk-stream1-00007.m4s"
        if is_delayed:
            time.sleep(0.2)

    proxy.upload_hook = delay_upload
    run_encoder(f"{format_source(1)} -t 12 {H264} -g 50 -c:a aac -f dash -seg_duration 2 -use_timeline 0 -method PUT {proxy.get_url('final')}/index.mpd")
    time.sleep(42)
    has_ended = wait_until(lambda: publisher.get_status("final").get("ended"), 20)
    lines = compare_replay("final", proxy.list_sent_tracks("final"))
    print(*lines, describe_status(publisher), [(path, b"static" in body, status) for path, body, status, _ in proxy.uploads["final"][-5:]], sep="\n")
    return [line for line in lines if line.startswith("!") and "missing" in line] + ["the stream has not ended 60 s after its static MPD"] * (not has_ended)


run_case(check_end)
