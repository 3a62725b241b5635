#!/usr/bin/env python3
"""Two ffmpegs with WebVTT subtitles push to one publisher, and take over from each other three times.

Expected: the source has a cue in every second, so no two consecutive subtitle segments are empty.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import *

STREAM_MAPS = {"muxed": "v:0,a:0,s:0,sgroup:s", "separate": "v:0,agroup:a,s:0,sgroup:s a:0,agroup:a,default:yes"}


def start_encoders(publisher: Publisher, directory: str) -> list[subprocess.Popen]:
    return [start_ffmpeg("-re", "-i", "media.mp4", "-i", "cues.vtt", "-map", 0, "-map", 1, "-c", "copy", "-c:s", "webvtt", "-muxdelay", 0, "-b:v", "300k", "-b:a", "32k", "-f", "hls", "-hls_time", 2,
                         "-method", "PUT", "-ignore_io_errors", 1, "-master_pl_name", "master.m3u8", "-master_pl_publish_rate", 1, "-var_stream_map", stream_map,
                         "-hls_segment_filename", publisher.get_url(channel) + directory + "/%v/%d.ts", publisher.get_url(channel) + directory + "/%v/index.m3u8")
            for channel, stream_map in STREAM_MAPS.items()]


def stop_encoders(encoders: list[subprocess.Popen], signal_number: int) -> None:
    for encoder in encoders:
        encoder.send_signal(signal_number)


def check_case() -> list[str]:
    write_file("cues.vtt", "WEBVTT\n\n" + "".join(f"{format_cue_time(start + 0.1)} --> {format_cue_time(start + 0.9)}\ncue {start}\n\n" for start in range(70)))
    encode_source("media.mp4", 70)
    publisher = Publisher()
    primary = start_encoders(publisher, "")
    time.sleep(0.7)
    backup = start_encoders(publisher, "/backup")
    time.sleep(20)
    stop_encoders(primary, signal.SIGKILL)
    time.sleep(18)
    primary = start_encoders(publisher, "")
    time.sleep(10)
    stop_encoders(backup, signal.SIGTERM)
    time.sleep(12)
    start_encoders(publisher, "/backup")
    time.sleep(10)
    stop_encoders(primary, signal.SIGKILL)
    time.sleep(14)
    violations = []
    for channel in STREAM_MAPS:
        cues = [re.findall(r"cue (\d+)", segment.body.decode()) for segment in download_replay(channel, "TYPE=SUBTITLES") if segment.duration > 1]
        print(channel, format_timeline(download_replay(channel)), " ".join("+".join(numbers) or "-" for numbers in cues), publisher.get_status(channel), sep="\n")
        if len(cues) < 39:
            raise SetupError(f"{channel} has {len(cues)} subtitle segments, expected at least 39")
        if any(not first and not second for first, second in zip(cues, cues[1:])):
            violations.append(f"{cues.count([])} of {len(cues)} subtitle segments of {channel} have no cue")
    return violations


run_case(check_case)
