#!/usr/bin/env python3
"""video.js joins DASH with dvr while all origin replicas are paused. It must play after their return. The control has no pause."""
from players_harness import *

deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
player = Player(Browser(deployment), "video.js")
Encoder(deployment, encode_media("media", 90, videos=((160, 90, "60k"),))).start_push(history_count=20)
deployment.wait_for_sequence(21)
origins = [deployment.processes[f"origin-{number}"] for number in (1, 2, 3)]
for origin in [] if IS_CONTROL else origins:
    origin.send_signal(signal.SIGSTOP)
time.sleep(8)
player.start_playback(deployment.get_dash_url(query="dvr=5m"))
time.sleep(12)
for origin in origins:
    origin.send_signal(signal.SIGCONT)
time.sleep(12)
print(player.describe_playback())
report_result(not player.list_shown_seconds(), f"12 s after the origin's return, the player has {len(player.list_shown_seconds())} pictures and the errors {player.list_errors()}")
