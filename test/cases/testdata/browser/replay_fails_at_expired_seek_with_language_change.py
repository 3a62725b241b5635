#!/usr/bin/env python3
"""A replay near the start of its window must continue there if the page changes the language and seeks to time 0 in one task.

--control omits the change of language.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, Page, encode_media, report_result

deployment = Deployment(settings="origin:\n  retention: 30s\n")
browser = Browser(deployment)
Encoder(deployment, encode_media("media", 90, languages=("en", "es"), arguments=("-preset", "veryfast", "-level:v", "3.0"))).start_push(history_count=5)
deployment.wait_for_sequence(15)
pages = [Page(browser).start_player(replaySeconds=26) for _ in range(8)]
for page in pages:
    page.wait_for_playback()
time.sleep(16)
seek_time = time.time()
for page in pages:
    page.run_action(("" if IS_CONTROL else "player.selectAudioTrack(player.listAudioTracks()[1].name);") + "video.currentTime = 0")
    time.sleep(0.5)
time.sleep(7)
results = [(page.get_longest_freeze(seek_time), len(page.list_notices(("failover",), seek_time)), round(page.get_sample()["behindLiveSeconds"])) for page in pages]
report_result(any(freeze > 2.5 or failover_count or lag < 15 for freeze, failover_count, lag in results), f"(freeze, failovers, seconds behind live): {results}")
