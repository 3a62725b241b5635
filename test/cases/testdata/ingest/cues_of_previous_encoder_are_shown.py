#!/usr/bin/env python3
"""After an encoder's restart, viewers get the previous process's first subtitles over the new video.

Two ffmpeg processes run one after the other, for 16 s each. Only the first has cues in its first 6 s.
Expected: no cue of the first process follows its 16 s of video. --control moves the first process's cues to after 8 s.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *


def check_case():
    encode_source("media.mp4", 16)
    publisher = Publisher()
    url = publisher.get_url("final")
    for name, starts in ("first", (8, 10, 12) if IS_CONTROL else (0, 2, 4)), ("second", (6, 8, 10)):
        write_file("cues.vtt", "WEBVTT\n\n" + "".join(f"{format_cue_time(start + 0.2)} --> {format_cue_time(start + 1.6)}\n{name} {start}\n\n" for start in starts))
        run_ffmpeg("-i", "media.mp4", "-i", "cues.vtt", "-c", "copy", "source.mkv")
        run_ffmpeg("-re", "-i", "source.mkv", "-map", 0, "-c", "copy", "-c:s", "webvtt", "-b:v", "300k", "-b:a", "32k", "-max_interleave_delta", 500000, "-f", "hls", "-hls_time", 2, "-method", "PUT",
                   "-master_pl_name", "master.m3u8", "-var_stream_map", "v:0,a:0,s:0,sgroup:s", "-hls_segment_filename", url + "/%v/%d.ts", url + "/%v/index.m3u8")
    time.sleep(4)
    subtitles = download_replay("final", "TYPE=SUBTITLES")
    cues = [re.findall(r"(?:first|second) \d+", segment.body.decode()) for segment in subtitles]
    restart_index = next(index for index in range(len(subtitles)) if sum(segment.duration for segment in subtitles[:index]) > 15.5)
    if not all(any(cue.startswith(name) for entry_cues in part for cue in entry_cues) for name, part in (("first", cues[:restart_index]), ("second", cues[restart_index:]))):
        raise SetupError(f"each process must have cues on its side of entry {restart_index}, got {cues}")
    print("cues of each entry:", cues[:restart_index], "|", cues[restart_index:])
    stale = [cue for entry_cues in cues[restart_index:] for cue in entry_cues if cue.startswith("first")]
    return [f"the cues {stale} of the first process are shown over the second process's video"] * bool(stale)


run_case(check_case)
