#!/usr/bin/env python3
"""hls.js must report the end of a DASH push without a SegmentTimeline, whose last audio file has one frame.
That file arrives before the last video segment. The control omits it."""
import pathlib
import shlex
import subprocess
import time

from players_harness import IS_CONTROL, Browser, Deployment, Player, fetch_playlist, fetch_url, report_result, wait_until

deployment = Deployment(needs_players=True)
deployment.start_ingest("--end-delay", "3s")
player = Player(Browser(deployment), "hls.js")
directory = pathlib.Path("push")
directory.mkdir()
subprocess.run(shlex.split("ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine=1000:r=48000 -t 12 -c:v libx264 -preset ultrafast "
                           "-pix_fmt yuv420p -g 50 -c:a aac -f dash -use_timeline 0 -seg_duration 2 push/index.mpd"), check=True)
static_mpd = (directory / "index.mpd").read_bytes()


def upload_file(name: str, body: bytes | None = None) -> None:
    assert fetch_url(f"{deployment.ingest_url}final/{name}", method="PUT", body=body or (directory / name).read_bytes()).status == 200


upload_file("init-stream0.m4s")
upload_file("init-stream1.m4s")
upload_file("index.mpd", static_mpd.replace(b'type="static"', b'type="dynamic"'))
for number in range(1, 7):
    time.sleep(2)
    upload_file(f"chunk-stream1-{number:05}.m4s")
    if number == 6:
        if not IS_CONTROL:
            upload_file("chunk-stream1-00007.m4s")
        upload_file("index.mpd")
    upload_file(f"chunk-stream0-{number:05}.m4s")
wait_until(lambda: fetch_playlist(deployment.join_channel(query="start=edge").variants[0]["url"]).has_ended or time.sleep(1), 30, "the stream has ended")
player.start_playback(deployment.get_join_url(query="replay=1h"))
wait_until(lambda: player.evaluate_expression("video.currentTime") > 11.5, 60, "the player shows the last second")
time.sleep(8)
has_ended = player.evaluate_expression("video.ended")
report_result(not has_ended, f"8 s after the last picture, ended is {has_ended}")
