#!/usr/bin/env python3
"""`spillway watch` loses the last audio file before each splice if separate audio trails its video by more than --rendition-deadline.

A program, an advertisement and the program's rest have their own timestamps, and each audio file is uploaded 1 s after its video.
Expected: the recording has as much audio as video. --control uploads audio 50 ms after its video.
"""
import sys
sys.dont_write_bytecode = True
import threading
from ingest_harness import *

# Each period has a name, a duration and a timestamp offset.
PERIODS = [("first", 12, 1000), ("advertisement", 6, 0), ("second", 8, 1018)]


def check_case():
    tracks = {"v": [], "a": []}
    for index, (name, duration, offset) in enumerate(PERIODS):
        encode_source(name + ".mp4", duration)
        for track, option in ("v", "-an"), ("a", "-vn"):
            segments = segment_source(name + ".mp4", name + track, option, "-output_ts_offset", offset)[:duration // 2]
            tracks[track] += [dataclasses.replace(segment, uri=f"{name}-{segment.uri}", is_discontinuity=index > 0 and segment.sequence == 0) for segment in segments]
    uploads = [(0, "master.m3u8", format_multivariant("v/index.m3u8", audio_paths=["a/index.m3u8"]))]
    uploads += schedule_track("v", tracks["v"]) + schedule_track("a", tracks["a"], 0.05 if IS_CONTROL else 1)
    publisher = Publisher("--end-delay", "1s")
    threading.Thread(target=push_uploads, args=(publisher, "final", uploads)).start()
    wait_until(lambda: publisher.get_status("final").get("entry_count"), 15, "the first entry")
    subprocess.run(["spillway", "watch", "final", "-o", "recording.ts"], check=True, timeout=70, capture_output=True)
    command = ["ffprobe", "-v", "quiet", "-count_packets", "-show_streams", "-of", "json", "recording.ts"]
    counts = {stream["codec_type"]: int(stream["nb_read_packets"]) for stream in json.loads(subprocess.check_output(command))["streams"]}
    video_duration, audio_duration = counts["video"] / 25, counts["audio"] * 1024 / 48000
    return [f"the recording has {video_duration:.1f} s of video and {audio_duration:.1f} s of audio"] * (audio_duration < video_duration - 1)


run_case(check_case)
