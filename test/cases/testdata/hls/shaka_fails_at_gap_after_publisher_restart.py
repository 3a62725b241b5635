#!/usr/bin/env python3
"""Shaka Player must pass a publisher's restart without a critical error, on which an application stops it or joins again.

ffmpeg discards a keyframe while the publisher is down, so the playlists end with a gap for 2 s. --control omits the restarts.
"""
import signal, time
from hls_harness import IS_CONTROL, Browser, Deployment, Player, report_result, wait_until

deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
url = deployment.ingest_url + "final"
deployment.start_process("encoder", [
    *"ffmpeg -loglevel warning -re -f lavfi -i testsrc2=size=160x90:rate=10 -map 0:v -map 0:v -c:v libx264 -preset ultrafast -threads 1".split(),
    *"-pix_fmt yuv420p -g 20 -sc_threshold 0 -b:v:0 60k -b:v:1 150k -f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 1".split(),
    *"-method PUT -ignore_io_errors 1 -timeout 2".split(), "-var_stream_map", "v:0 v:1", "-hls_segment_filename", url + "/%v/%d.ts", url + "/%v/index.m3u8"])
deployment.wait_for_sequence(4)
player = Player(Browser(deployment), "shaka").start_playback(deployment.get_join_url())
wait_until(player.list_playing_samples, 30, "playback starts")
for _ in range(3):
    deployment.wait_for_sequence(deployment.list_saves()[-1]["sequence"] + 1)
    if not IS_CONTROL:
        deployment.stop_process("publisher", signal.SIGTERM)
        time.sleep(2.5)
        deployment.start_ingest()
    time.sleep(10)
report_result(player.has_failed(), f"errors: {player.list_errors()}; freezes: {player.list_freezes()}")
