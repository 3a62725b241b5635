#!/usr/bin/env python3
"""A drain must not count a replay's lag as a stall, also if its first request to the new edge is for a segment.

ffmpeg does not reload the playlist of an ended stream. --control omits the drain.
"""
import json
import time

from browser_harness import IS_CONTROL, Deployment, Encoder, encode_media, report_result

PLAYER_COUNT, MAX_STALL_MS = 6, 5000
deployment = Deployment()
Encoder(deployment, encode_media("first", 40, container="mpegts", bitrates=("100k",))).start_push(history_count=20, end_count=20)
deployment.wait_for_sequence(21)
url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=36s"
start_time = time.time()
players = [deployment.start_process(f"player-{index}", ["ffmpeg", "-re", "-i", url, "-c", "copy", "-f", "null", "-"]) for index in range(PLAYER_COUNT)]
time.sleep(8)
if not IS_CONTROL:
    deployment.start_process("drain", ["./spillway", "drain", "edge-1", "--deadline", "4s"])
if any(player.wait(45) for player in players):
    raise RuntimeError("ffmpeg has failed")
playback_seconds = time.time() - start_time
time.sleep(10)
stalls_ms = [json.loads(line)["stall_ms"] for name in deployment.edge_addresses for line in open(f"{name}.log") if "session ended" in line]
report_result(max(stalls_ms) > MAX_STALL_MS, f"all players played 36 s within {playback_seconds:.1f} s, and their sessions have stall_ms {sorted(stalls_ms)}")
