#!/usr/bin/env python3
"""After an encoder's outage of 25 s, video.js on DASH must continue with the next encoder's first picture. The control's restart takes 1 s."""
from players_harness import *

deployment = Deployment(needs_players=True)
deployment.start_ingest()
first, second = encode_media("first", 160), encode_media("second", 50, first_second=1000)
browser = Browser(deployment)
players = [Player(browser, "video.js") for _ in range(4)]
encoder = Encoder(deployment, first).start_push(history_count=74)
deployment.wait_for_sequence(75)
for player, query in zip(players, ("", "", "dvr=1m", "dvr=1m")):
    player.start_playback(deployment.get_dash_url(query=query))
encoder.thread.join()
time.sleep(1 if IS_CONTROL else 25)
Encoder(deployment, second).start_push()
time.sleep(25)
for player in players:
    print(player.describe_playback())
first_seconds = [next((round(second) for second in player.list_shown_seconds() if second >= 1000), None) for player in players]
report_result(any(second is None or second > 1001 for second in first_seconds), f"the players continued at {first_seconds}, expected 1000")
