#!/usr/bin/env python3
"""Shaka Player joins DASH with dvr 30 s into a pause of the origin. After the backlog, its live button must reach the live point. The control has no pause."""
from players_harness import *

deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
browser = Browser(deployment)
player = Player(browser, "shaka")
encoder = Encoder(deployment, encode_media("media", 120, videos=((160, 90, "60k"),))).start_push(history_count=20)
deployment.wait_for_sequence(20)
# Another viewer makes the edge fetch the stream, so that the join needs no origin.
Player(browser, "shaka").start_playback(deployment.get_dash_url(query="dvr=5m"))
time.sleep(6)
origins = [deployment.processes[f"origin-{number}"] for number in (1, 2, 3)]
for origin in [] if IS_CONTROL else origins:
    origin.send_signal(signal.SIGSTOP)
time.sleep(30)
player.start_playback(deployment.get_dash_url(query="dvr=5m"))
time.sleep(5)
for origin in origins:
    origin.send_signal(signal.SIGCONT)
time.sleep(14)
player.evaluate_expression("player.goToLive(); 0")
time.sleep(10)
print(player.describe_playback())
lag = 2 * encoder.next_index - player.list_shown_seconds()[-1]
report_result(lag > 16, f"10 s after the seek to the live point, the player is {lag:.0f} s behind")
