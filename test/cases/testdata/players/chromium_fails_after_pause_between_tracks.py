#!/usr/bin/env python3
"""Chromium's own player must continue with separate audio after a viewer's pause of 16 s, on a path of 200 ms.
The pause begins between its requests for the video and the audio of one entry. In the control it begins after both."""
from players_harness import *

TRIGGER_PATTERN = "audio.*/[0-9]+.m4s" if IS_CONTROL else "/[0-9]/[0-9]+.m4s"
deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
browser = Browser(deployment)
players = [Player(browser, "chromium") for _ in range(4)]
for player in players:
    browser.call_method("Network.enable", {}, sessionId=player.session_id)
    browser.call_method("Network.emulateNetworkConditions", {"offline": False, "latency": 200, "downloadThroughput": -1, "uploadThroughput": -1}, sessionId=player.session_id)
Encoder(deployment, encode_media("media", 70)).start_push(history_count=8)
deployment.wait_for_sequence(9)
for player in players:
    player.start_playback(deployment.get_join_url())
    time.sleep(0.5)
wait_until(lambda: all(len(set(player.list_shown_seconds())) > 20 for player in players), 30, "playback starts")
for player in players:
    player.evaluate_expression(f"""new PerformanceObserver((list, observer) => {{
      if (list.getEntries().some(({{ name }}) => new RegExp("{TRIGGER_PATTERN}").test(name))) {{ video.pause(); observer.disconnect(); }}
    }}).observe({{ type: "resource" }}); 0""")
time.sleep(16)
for player in players:
    player.evaluate_expression("video.play(); 0")
time.sleep(8)
for player in players:
    print(player.describe_playback())
failed_count = sum(player.has_failed() for player in players)
report_result(failed_count > 0, f"after the pause, {failed_count} of {len(players)} players have failed")
