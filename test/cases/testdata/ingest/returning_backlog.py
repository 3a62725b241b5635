"""The case of a primary publisher that returns with a backlog whose time a late standby has skipped."""
import concurrent.futures, itertools
from ingest_harness import *

PRIMARY_GROUP_ID, KEY = 4321, bytes(16)
STANDBY_START_TIME, RECOVERY_TIME, END_TIME = 24, 36, 44


def schedule_encoder(name: str, start_time: int, audio_duration: float, is_encrypted: bool) -> tuple[list[Segment], list[Segment], list[tuple]]:
    encode_source(f"{name}-video.mp4", END_TIME - start_time, "-an", "-b:v", f"{80 + start_time}k")
    encode_source(f"{name}-audio.mp4", END_TIME - start_time, "-vn")
    video, audio = segment_source(f"{name}-video.mp4", f"{name}/video"), segment_source(f"{name}-audio.mp4", f"{name}/audio", segment_duration=audio_duration)
    if is_encrypted:
        video, audio = encrypt_segments(video, KEY), encrypt_segments(audio, KEY)
    uploads = [(start_time, "master.m3u8", format_multivariant("video/index.m3u8", audio_paths=["audio/index.m3u8"]))]
    return video, audio, uploads + schedule_track("audio", audio, start_time - 0.1, is_ended=False) + schedule_track("video", video, start_time, is_ended=False)


def extract_audio_frames(segment: bytes) -> bytes:
    return subprocess.run([*FFMPEG, "-i", "-", "-c", "copy", "-f", "adts", "-"], input=segment, capture_output=True, check=True).stdout


def check_backlog_audio(partition_time: int, audio_duration: float, is_encrypted: bool) -> list[str]:
    video, audio, primary_uploads = schedule_encoder("primary", 0, audio_duration, is_encrypted)
    _, _, standby_uploads = schedule_encoder("standby", STANDBY_START_TIME, audio_duration, is_encrypted)
    os.setgid(PRIMARY_GROUP_ID)
    primary = Publisher()
    os.setgid(0)
    standby = Publisher(port=INGEST_PORT + 1, spool="standby-spool")
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        pushes = pool.map(lambda publisher, uploads: push_uploads(publisher, "final", uploads), (primary, standby), (primary_uploads, standby_uploads))
        sleep_until(start_time + partition_time)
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
    missed, missed_audio = download_replay("final.missed"), download_replay("final.missed", "TYPE=AUDIO")
    print(f"missed video: {format_timeline(missed)}\nmissed audio: {format_timeline(missed_audio)}")
    findings, primary_audio = [], list(itertools.takewhile(lambda segment: not segment.is_discontinuity, audio_replay))
    for name, sent, duration, listed in (("video", video, 2, replay + missed), ("audio", audio, audio_duration, primary_audio + missed_audio)):
        # Ingest splits long clear audio files.
        get_content = extract_audio_frames if name == "audio" and not is_encrypted else bytes
        saved = b"".join(get_content(segment.body) for segment in listed if not segment.is_gap)
        missing = [index for index in range(int((STANDBY_START_TIME - 2) / duration)) if get_content(sent[index].body) not in saved]
        gap_count = sum(segment.is_gap for segment in listed)
        findings += [f"the primary's {name} files {missing} are not saved"] * bool(missing) + [f"the {name} has {gap_count} gaps"] * bool(gap_count)
    return findings
