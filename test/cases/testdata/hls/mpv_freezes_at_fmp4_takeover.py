#!/usr/bin/env python3
"""mpv must play through a takeover whose fMP4 timestamps begin at 0, with separate audio. With --control, the encoders share their timestamps.

--plain-server lists the same discontinuity without Spillway in the path.
"""
import os
import re
import sys
import time
from pathlib import Path

from hls_harness import IS_CONTROL, Deployment, Encoder, encode_media, fetch_url, report_result, wait_until

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "browser"))
from plain_server import PlainServer, add_stream, count_segments  # noqa: E402

PLAIN_TAKEOVER_INDEX = 14


def count_frames() -> int:
    with open("mpv.log") as log_file:
        return log_file.read().count("pts_time")


def start_mpv(url: str) -> None:
    deployment.start_process("mpv", ["mpv", "--no-config", "--ytdl=no", "--quiet", "--vo=null", "--ao=null", "--vf=lavfi=[showinfo]", "--msg-level=ffmpeg=v", url])
    wait_until(lambda: count_frames() > 60, 40, "mpv has decoded 60 frames")


def play_from_spillway() -> None:
    flags = ["--shared-timestamps"] if IS_CONTROL else []
    deployment.start_ingest(*flags)
    encoder = Encoder(deployment, media_directory).start_push(history_count=10)
    deployment.wait_for_sequence(11)
    start_mpv(deployment.get_join_url())
    encoder.stop_push()
    deployment.stop_process("publisher")
    deployment.start_publisher("--listen", "127.0.0.1:8081", "--spool", "standby-spool", *flags)
    wait_until(lambda: fetch_url("http://127.0.0.1:8081/status").status, 10, "the publisher listens")
    with open("standby-spool/ingest.token") as token_file:
        deployment.ingest_url = f"http://127.0.0.1:8081/token/{token_file.read().strip()}/ingest/"
    standby = Encoder(deployment, media_directory)
    standby.next_index = encoder.next_index if IS_CONTROL else 0
    standby.start_push()


def play_from_plain_server() -> None:
    for path in Path(media_directory).glob("*/index.m3u8"):
        text = path.read_text()
        segments = re.findall(r"#EXTINF.*\n.*\n", text)
        path.write_text("".join(re.findall(r"#EXT-X-MAP.*\n", text) + segments[:PLAIN_TAKEOVER_INDEX] + segments[PLAIN_TAKEOVER_INDEX if IS_CONTROL else 0:]))
    PlainServer()
    start_mpv(add_stream(media_directory, lambda seconds: (count_segments(seconds), False), get_tags=lambda _, index: "#EXT-X-DISCONTINUITY\n" * (index == PLAIN_TAKEOVER_INDEX)))


deployment = Deployment(edge_counts=(1,))
media_directory = encode_media("media", 100, "fmp4", videos=((160, 90, "60k"),), languages=("en",), frame_rate="10")
if "--plain-server" in sys.argv:
    play_from_plain_server()
else:
    play_from_spillway()
frame_count, progress_time, longest_freeze, deadline = 0, time.time(), 0.0, time.time() + 32
while time.time() < deadline:
    time.sleep(0.2)
    longest_freeze = max(longest_freeze, time.time() - progress_time)
    if (current_count := count_frames()) > frame_count:
        frame_count, progress_time = current_count, time.time()
report_result(longest_freeze > 10, f"the longest freeze was {longest_freeze:.1f} s")
