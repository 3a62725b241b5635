#!/usr/bin/env python3
"""A backlog that the timeline has passed must play from CHANNEL.missed with the channel's token (docs/reference/origin.md).

Two publishers in turn are cut off from the origin, and a third continues the channel after a pause. They return 16 s apart.
The channel has the longest valid name.
"""
from ingest_harness import *

CHANNEL = "c" * 64
MISSED_CHANNEL = CHANNEL + ".missed"
FIRST_GROUP_ID = 4321


def cut_uplinks(*publisher_indexes: int) -> None:
    rules = "".join(f"meta skgid {FIRST_GROUP_ID + index} tcp dport 26101-26103 drop\n" for index in publisher_indexes)
    ruleset = f"flush ruleset\ntable ip partition {{\n chain output {{\n type filter hook output priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def run_spillway(*arguments: str) -> str:
    return subprocess.run(["spillway", *arguments], stdout=subprocess.PIPE, text=True, timeout=40).stdout


def check_missed_media() -> list[str]:
    encode_source("source.mp4", 24)
    segments = segment_source("source.mp4", "video")
    publishers = []
    for index in range(3):
        os.setgid(FIRST_GROUP_ID + index)
        publishers.append(Publisher(port=INGEST_PORT + index, spool=f"spool-{index}"))
    os.setgid(0)
    cut_uplinks(0, 1)
    parts = [[dataclasses.replace(segment, uri=f"{index}.ts") for index, segment in enumerate(segments[start:start + 3])] for start in range(0, 12, 3)]
    for run_index, publisher_index in enumerate((2, 0, 1, 2)):
        uploads = [(0, "master.m3u8", format_multivariant("video/index.m3u8"))] + schedule_track("video", parts[run_index], is_ended=False)
        if push_uploads(publishers[publisher_index], f"{CHANNEL}/@{run_index}", uploads):
            raise SetupError("an upload was refused")
    cut_uplinks(1)
    wait_until(lambda: MISSED_CHANNEL in run_spillway("status"), 20)
    time.sleep(16)
    cut_uplinks()
    wait_until(lambda: run_spillway("status").count("6s from sequence") == 2, 20)
    time.sleep(12)

    status = run_spillway("status")
    streams = re.findall(r"6s from sequence (\d+), or replay=(\S+)", status)
    print(status)
    violations = [] if len(streams) == 2 and "before it expires" in status else ["the status lacks the alarm or the two backlogs"]
    marked_sequences = [get_attribute(tag, "SEQUENCE") for segment in download_replay(CHANNEL) for tag in segment.tags if get_attribute(tag, "CHANNEL") == MISSED_CHANNEL]
    if marked_sequences != [sequence for sequence, _ in streams]:
        violations.append(f"the replay names the missed sequences {marked_sequences}")
    udp_token, hls_token = (run_spillway("token", CHANNEL, "--protocol", protocol).strip() for protocol in ("udp", "hls"))
    write_file("udp.token", udp_token)
    for (sequence, offset), part in zip(streams, parts[1:3]):
        expected = list_frame_digests(b"".join(segment.body for segment in part))
        run_spillway("watch", MISSED_CHANNEL, "--token-file", "udp.token", "--from", offset, "--segments", "3", "--output", f"watch-{sequence}.ts")
        run_ffmpeg("-ca_file", "secrets/ca.crt", "-i", f"https://{STEERING_ADDRESS}/hls/{hls_token}/{MISSED_CHANNEL}/index.m3u8?replay={offset}",
                   "-frames:v", len(expected), "-an", "-c", "copy", f"ffmpeg-{sequence}.ts")
        for player in ("watch", "ffmpeg"):
            if list_frame_digests(read_file(f"{player}-{sequence}.ts")) != expected:
                violations.append(f"{player} got other pictures from sequence {sequence}")
    return violations


run_case(check_missed_media)
