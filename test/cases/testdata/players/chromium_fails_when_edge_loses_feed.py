#!/usr/bin/env python3
"""Chromium's own player must continue on the other edge when its edge loses the path to the shield. The control omits that fault."""
from players_harness import *

EDGE_GROUP_ID = 4100
deployment = Deployment(edge_counts=(2,), needs_players=True)
deployment.stop_process("edge-1")
deployment.start_process("edge-1", ["./spillway", "edge", "--name", "edge-1"], group=EDGE_GROUP_ID)
deployment.run_command("status", "--wait", "20s")
deployment.start_ingest()
browser = Browser(deployment)
Encoder(deployment, encode_media("ts", 70, "mpegts", languages=()), "ts").start_push(history_count=10)
Encoder(deployment, encode_media("mp4", 70), "mp4").start_push(history_count=10)
deployment.wait_for_sequence(11, "mp4")
deployment.run_command("drain", "edge-2")  # Every player joins edge-1.
time.sleep(3)
players = {(channel, query): Player(browser, "chromium") for channel in ("ts", "mp4") for query in os.environ.get("QUERIES", "dvr=5m,").split(",")}
for (channel, query), player in players.items():
    player.start_playback(deployment.get_join_url(channel, query))
time.sleep(6)
deployment.run_command("drain", "--cancel", "edge-2")
time.sleep(float(os.environ.get("CUT_DELAY", 4)))
cut_time = time.time()
if not IS_CONTROL:
    subprocess.run(["nft", f"table ip fault {{ chain output {{ type filter hook output priority 0; meta skgid {EDGE_GROUP_ID} tcp dport 24201 drop; }}; }}"], check=True)
time.sleep(15)
for (channel, query), player in players.items():
    print(channel, query, player.describe_playback(cut_time))
failed_count = sum(player.has_failed() for player in players.values())
report_result(failed_count > 0, f"{failed_count} of {len(players)} players have failed")
