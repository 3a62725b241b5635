#!/usr/bin/env python3
"""dash.js has played the last segment before the publisher announces the stream's end. It must not play any again. The control announces the end after 1 s."""
from players_harness import *

deployment = Deployment(needs_players=True)
deployment.start_ingest("--end-delay", "1s" if IS_CONTROL else "10s")
media, browser = encode_media("media", 40), Browser(deployment)
players = [Player(browser, "dash.js") for _ in range(4)]
encoder = Encoder(deployment, media).start_push(history_count=12, has_end=True)
deployment.wait_for_sequence(13)
for player in players:
    player.start_playback(deployment.get_dash_url(query="dvr=1m" if "--dvr" in sys.argv else ""))
encoder.thread.join()
time.sleep(22)
steps = []
for player in players:
    print(player.describe_playback())
    seconds = [second for second in player.list_shown_seconds() if second]
    steps.append(round(max(earlier - later for earlier, later in zip(seconds, seconds[1:]))))
report_result(max(steps) > 2, f"the pictures stepped back by {steps} s")
