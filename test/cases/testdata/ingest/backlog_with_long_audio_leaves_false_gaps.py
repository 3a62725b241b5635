#!/usr/bin/env python3
"""A backlog that fills reserved gaps leaves gaps in the audio playlist for audio that is saved, and lists files of 4 s as 2 s.

The primary publisher has clear video of 2 s and audio files of 4 s. It is cut off from the origin from 11 s to 32 s, and the standby's encoder
starts at 24 s. Expected: the audio playlist of the replay has no gap. --control sends audio files of 2 s.
"""
import sys
sys.dont_write_bytecode = True
import concurrent.futures
from ingest_harness import *

PRIMARY_GROUP_ID, AUDIO_DURATION = 4321, 2 if IS_CONTROL else 4
PARTITION_TIME, STANDBY_START_TIME, RECOVERY_TIME, END_TIME = 11, 24, 32, 40


def schedule_encoder(name: str, start_time: int) -> tuple[list[Segment], list[tuple]]:
    encode_source(f"{name}-video.mp4", END_TIME - start_time, "-an", "-b:v", f"{80 + start_time}k")
    encode_source(f"{name}-audio.mp4", END_TIME - start_time, "-vn")
    video, audio = segment_source(f"{name}-video.mp4", f"{name}/video"), segment_source(f"{name}-audio.mp4", f"{name}/audio", segment_duration=AUDIO_DURATION)
    uploads = [(start_time, "master.m3u8", format_multivariant("video/index.m3u8", audio_paths=["audio/index.m3u8"]))]
    return video, uploads + schedule_track("audio", audio, start_time - 0.1, is_ended=False) + schedule_track("video", video, start_time, is_ended=False)


def check_case() -> list[str]:
    (video, primary_uploads), (_, standby_uploads) = schedule_encoder("primary", 0), schedule_encoder("standby", STANDBY_START_TIME)
    os.setgid(PRIMARY_GROUP_ID)
    primary = Publisher()
    os.setgid(0)
    standby = Publisher(port=INGEST_PORT + 1, spool="standby-spool")
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        pushes = pool.map(lambda publisher, uploads: push_uploads(publisher, "final", uploads), (primary, standby), (primary_uploads, standby_uploads))
        sleep_until(start_time + PARTITION_TIME)
        rules = f"table ip partition {{\n chain output {{\n type filter hook output priority 0\n meta skgid {PRIMARY_GROUP_ID} tcp dport 26101-26103 drop\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        sleep_until(start_time + RECOVERY_TIME)
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
        if sum(pushes):
            raise SetupError("an upload was refused")
    replay, audio_replay = download_replay("final"), download_replay("final", "TYPE=AUDIO")
    print(f"video: {format_timeline(replay)}\naudio: {format_timeline(audio_replay)}")
    if not any(segment.is_discontinuity for segment in replay):
        raise SetupError("the standby has not taken over")
    saved = {segment.body for segment in replay}
    missing = [index for index in range(STANDBY_START_TIME // 2 - 1) if video[index].body not in saved]
    if missing:
        raise SetupError(f"the primary's video segments {missing} are not saved")
    gap_count = sum(segment.is_gap for segment in audio_replay[:len(video) // 2])
    return [f"the primary's audio has {gap_count} gaps"] * bool(gap_count)


run_case(check_case)
