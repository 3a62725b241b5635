#!/usr/bin/env python3
"""Chromium's own player must continue the replay of an ended stream while its drained edge runs. --control drains the other edge."""
from hls_harness import *

deployment = Deployment(edge_counts=(2,), needs_players=True)
deployment.start_ingest("--end-delay", "0s")
Encoder(deployment, encode_media("media", 120, "mpegts", videos=((160, 90, "100k"),))).start_push(history_count=60, total_count=60, has_end=True)
deployment.wait_for_sequence(61)
deployment.run_command("drain", "edge-2")
time.sleep(2)
player = Player(Browser(deployment), "native").start_playback(deployment.get_join_url(query="replay=110s"), True)
wait_until(player.list_playing_samples, 30, "playback starts")
deployment.run_command("drain", "edge-2", "--cancel")
time.sleep(3)
deployment.start_process("drain", ["./spillway", "drain", "edge-2" if IS_CONTROL else "edge-1", "--deadline", "2s"])
time.sleep(25)
is_playing = any(sample["time"] > time.time() - 3 for sample in player.list_playing_samples())
report_result(not is_playing, f"25 s after the drain, Chromium {'plays' if is_playing else 'does not play'}; errors: {player.list_errors()}")
