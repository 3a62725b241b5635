#!/usr/bin/env python3
"""A replay in Shaka Player with its default settings must pass the 20 s of gaps that a restore of all replicas has left.

The failure is a freeze or a critical error. It depends on timing, so the script runs PLAYER_COUNT players. --control restarts the replicas without a restore.
"""
import shutil
import signal
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Player, report_result

PLAYER_COUNT = 8
MAX_FREEZE_SECONDS = 25
REPLICA_NAMES = ["origin-1", "origin-2", "origin-3"]
ENCODER_COMMAND = (
    "ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=size=128x72:rate=10 -re -f lavfi -i sine=sample_rate=48000 -map 0:v -map 0:v -map 1:a -map 1:a "
    "-b:v:0 40k -b:v:1 100k -c:v libx264 -pix_fmt yuv420p -threads 1 -preset ultrafast -tune zerolatency -force_key_frames expr:gte(t,n_forced*2) -sc_threshold 0 "
    "-c:a aac -aac_coder fast -b:a 24k -f hls -hls_time 2 -master_pl_name master.m3u8 -master_pl_publish_rate 1 -method PUT -ignore_io_errors 1 -timeout 2")
STREAM_MAP = "v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:es a:1,agroup:a,language:en,default:yes"

deployment = Deployment(needs_players=True, has_common_port=True)
deployment.start_ingest()
url = deployment.ingest_url + "final"
deployment.start_process("encoder", [*ENCODER_COMMAND.split(), "-var_stream_map", STREAM_MAP, "-hls_segment_filename", f"{url}/%v/%d.ts", f"{url}/%v/index.m3u8"])
browser = Browser(deployment)
deployment.wait_for_sequence(8)
shutil.copytree("data", "backup")
deployment.wait_for_sequence(18)
for name in REPLICA_NAMES:
    deployment.stop_process(name, signal.SIGTERM)
if not IS_CONTROL:
    shutil.rmtree("data")
    shutil.copytree("backup", "data")
for name in REPLICA_NAMES:
    deployment.start_node(name)
deployment.wait_for_sequence(22)
players = [Player(browser, "shaka").start_playback(deployment.get_join_url(query=f"replay={38 + index % 3}s"), True) for index in range(PLAYER_COUNT)]
time.sleep(45)
freezes = [max((length for _, length in player.list_freezes()), default=0) for player in players]
failure_count = sum(length > MAX_FREEZE_SECONDS or player.has_failed() for length, player in zip(freezes, players))
report_result(failure_count > 0, f"{failure_count} of {PLAYER_COUNT} players failed; longest freezes: {freezes}; errors: {[player.list_errors() for player in players]}")
