#!/usr/bin/env python3
"""VLC must freeze for at most 1 s beyond the missing time of a gap in a stream with separate audio. --control loses no segment.

The freeze depends on the phase of a player's reloads, so PLAYER_COUNT players start within one segment duration.
--plain-server has a regular stream without Spillway in the path, and lists one segment as late as the filler is saved.
"""
import json
import os
import sys
import time
from pathlib import Path

from browser_harness import IS_CONTROL, Deployment, Encoder, encode_media, report_result
from plain_server import PlainServer, add_stream, count_segments

PLAYER_COUNT, SEGMENT_SECONDS, PLAY_SECONDS, MAX_EXCESS_SECONDS = 6, 2, 30, 1
HISTORY_COUNT, GAP_INDEX, FILLER_DELAY_SECONDS = 7, 15, 3
IS_PLAIN_SERVER = "--plain-server" in sys.argv
# The mount that makes the deployment's authority trusted is private to the player's mount namespace.
TRUST_COMMAND = ["unshare", "--mount", "sh", "-c", 'mount --bind secrets/ca.crt /etc/ssl/certs/ca-certificates.crt && exec "$@"', "sh"]


def start_spillway() -> str:
    encoder = Encoder(deployment, media_directory)
    encoder.is_omitted = lambda _, index: index == GAP_INDEX and not IS_CONTROL
    encoder.start_push(HISTORY_COUNT)
    deployment.wait_for_sequence(HISTORY_COUNT + 1)
    return f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"


def get_plain_state(seconds: float) -> tuple[int, bool]:
    is_late = not IS_CONTROL and count_segments(seconds - FILLER_DELAY_SECONDS) <= GAP_INDEX
    return min(count_segments(seconds), GAP_INDEX) if is_late else count_segments(seconds), False


def start_plain_server() -> str:
    PlainServer()
    return add_stream(media_directory, get_plain_state)


deployment = Deployment(edge_counts=(1,), publisher_arguments=())
media_directory = encode_media("media", 70, container="mpegts", bitrates=("100k",), languages=("en",))
url = start_plain_server() if IS_PLAIN_SERVER else start_spillway()
names = [f"vlc-{index}" for index in range(PLAYER_COUNT)]
for name in names:
    deployment.start_process(name, [*TRUST_COMMAND, sys.executable, os.environ["BROWSER_CHECKOUT"] + "/test/cases/testdata/regressions/lib/players.py",
                                    "vlc", str(PLAY_SECONDS), url, name])
    time.sleep(SEGMENT_SECONDS / PLAYER_COUNT)
excess_seconds = []
for name in names:
    deployment.processes[name].wait()
    result = json.loads(Path(name).read_text())
    assert result["played_seconds"] > PLAY_SECONDS / 2, f"{name} has not played: {result}"
    excess_seconds.append(round(result["frozen_seconds"] - (0 if IS_PLAIN_SERVER or IS_CONTROL else SEGMENT_SECONDS), 1))
report_result(max(excess_seconds) > MAX_EXCESS_SECONDS, f"the seconds of freeze beyond the missing time: {excess_seconds}")
