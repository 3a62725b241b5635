#!/usr/bin/env python3
"""With segments of 1 s, players at their default settings must play under 4.5 s after a frame's capture, and survive their edge.

--control has segments of 2 s, and twice that limit.
"""
import statistics

from hls_harness import *

SEGMENT_SECONDS = 2 if IS_CONTROL else 1
deployment = Deployment(needs_players=True)
deployment.start_ingest("--segment-duration", f"{SEGMENT_SECONDS}s")
encoder = Encoder(deployment, encode_media("media", 120, languages=("en",), segment_duration=SEGMENT_SECONDS))
browser = Browser(deployment)
players = [Player(browser, name) for name in ("hls.js", "shaka", "video.js")]
encoder.start_push()
deployment.wait_for_sequence(7)
for player in players:
    player.start_playback(deployment.get_join_url())
wait_until(lambda: all(len(player.list_playing_samples()) > 75 for player in players), 60, "playback lasts 15 s")
failures = []
for player in players:
    delay = statistics.median(sample["time"] - sample["date"] for sample in player.list_playing_samples() if sample["date"])
    print(f"{player.name} plays {delay:.1f} s after the capture")
    failures += [f"{player.name} has a delay of {delay:.1f} s"] if delay > 4.5 * SEGMENT_SECONDS else []
deployment.stop_process(deployment.find_edge_name(players[0].get_segment_url()))
time.sleep(15)
for player in players:
    print(player.name, "freezes:", player.list_freezes())
    failures += [f"{player.name} has stopped"] if player.has_failed() or player.list_playing_samples()[-1]["time"] < time.time() - 3 else []
report_result(bool(failures), "; ".join(failures) or "all players have a short delay and survive their edge")
