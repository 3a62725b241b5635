#!/usr/bin/env python3
"""Cues that arrive after the last video of an encoder that then crashes are discarded, although that video is saved.

Each subtitle file is uploaded 1 s after its video. The first encoder stops without EXT-X-ENDLIST after 8 s. On the channel
"takeover" a backup continues, on "restart" the encoder restarts, and on "end" the operator ends the stream.
Expected: the replay has all 4 cues of the first encoder. --control uploads each subtitle file just before its video.
"""
import sys
sys.dont_write_bytecode = True
import concurrent.futures
from ingest_harness import *

HEADER = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:126000,LOCAL:00:00:00.000\n\n"


def schedule_encoder(name: str, prefix: str, video: list[Segment], start_time: float) -> list[tuple]:
    subtitles = [Segment(uri=f"{index}.vtt", duration=2, body=f"{HEADER}{format_cue_time(2 * index + 0.3)} --> {format_cue_time(2 * index + 1.7)}\n{name} {index}\n".encode()) for index in range(len(video))]
    uploads = [(start_time, prefix + "master.m3u8", format_multivariant("v/index.m3u8", subtitle_paths=["s/index.m3u8"]))]
    return uploads + schedule_track(prefix + "v", video, start_time, is_ended=False) + schedule_track(prefix + "s", subtitles, start_time + (-0.1 if IS_CONTROL else 1), is_ended=False)


def check_case() -> list[str]:
    encode_source("first.mp4", 8)
    encode_source("second.mp4", 18, "-b:v", "90k")
    first, second = segment_source("first.mp4", "first"), segment_source("second.mp4", "second")
    successors = {"takeover": schedule_encoder("second", "backup/", second, 1.7), "restart": schedule_encoder("second", "", second[:4], 10), "end": [(12, "v/index.m3u8", "#EXTM3U\n#EXT-X-ENDLIST\n")]}
    publisher = Publisher("--end-delay", "1s")
    with concurrent.futures.ThreadPoolExecutor(len(successors)) as pool:
        if sum(pool.map(lambda channel: push_uploads(publisher, channel, schedule_encoder("first", "", first, 0) + successors[channel]), successors)):
            raise SetupError("an upload was refused")
    time.sleep(2)
    violations = []
    for channel in successors:
        cues = re.findall(r"(?:first|second) \d", b"".join(segment.body for segment in download_replay(channel, "TYPE=SUBTITLES")).decode())
        print(channel, format_timeline(download_replay(channel)), cues, publisher.get_status(channel).get("not_carried"))
        violations += [f"{channel}: cue {index} got status 200 and is not saved" for index in range(len(first)) if f"first {index}" not in cues]
    return violations


run_case(check_case)
