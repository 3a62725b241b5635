#!/usr/bin/env python3
"""While the CDN is down, a player whose edge has recovered must play from that edge without freezes.

The CDN has been down for 12 s, and the other edge is full. The player's edge pauses for 3 s. Freezes count from 6 s after that pause.
--control leaves the CDN running.
"""
import signal, time
from hls_harness import CDN_ADDRESS, IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, report_result

SLOT_COUNT = 6
deployment = Deployment(edge_counts=(1, 1), max_viewers=SLOT_COUNT, has_cdn=True, needs_players=True)
deployment.start_ingest()
deployment.start_cdn()
Encoder(deployment, encode_media("media", 110, videos=((160, 90, "100k"),))).start_push(history_count=6)
deployment.wait_for_sequence(7)
player = Player(Browser(deployment), "video.js")
time.sleep(3)
deployment.wait_for_cdn()
player.start_playback(deployment.get_join_url())
for index in range(SLOT_COUNT):
    deployment.start_process(f"viewer-{index}", ["./spillway", "watch", "final", "--region", "region-2"])
    time.sleep(0.6)
if not IS_CONTROL:
    deployment.stop_process("nginx")
time.sleep(12)
assert deployment.find_edge_name(player.get_segment_url()) == "edge-1", "the player is not on edge-1"
deployment.processes["edge-1"].send_signal(signal.SIGSTOP)
time.sleep(3)
deployment.processes["edge-1"].send_signal(signal.SIGCONT)
time.sleep(6)
start_time = time.time()
time.sleep(30)
samples = [sample for sample in player.list_samples() if sample["time"] > start_time]
frozen_seconds = sum(after["time"] - before["time"] for before, after in zip(samples, samples[1:]) if after["position"] == before["position"])
cdn_request_count = sum(CDN_ADDRESS in request["url"] for request in player.list_requests() if request["time"] > start_time)
report_result(frozen_seconds > 3, f"with its edge healthy again, video.js was frozen for {frozen_seconds:.1f} of 30 s, and sent {cdn_request_count} requests to the CDN")
