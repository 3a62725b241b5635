#!/usr/bin/env python3
"""The browser player must replay a saved fMP4 stream after the channel has started again in MPEG-TS.

One fan replays the first half since the break, and changes the language after the second half has begun.
Another then starts a replay in the first half. With --control the second half is in fMP4 too.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, Page, encode_media, report_result

SECOND_START = 1000
deployment = Deployment()
encode_media("first", 60, languages=("en", "es"))
encode_media("second", 60, SECOND_START, "fmp4" if IS_CONTROL else "mpegts", languages=("en", "es"))
browser = Browser(deployment)
Encoder(deployment, "first").start_push(history_count=30, end_count=30).thread.join()
deployment.wait_for_sequence(31)
early = Page(browser, "early").start_player(replaySeconds=58).wait_for_playback()
Encoder(deployment, "second").start_push()
deployment.wait_for_sequence(34)
early.run_action("player.selectAudioTrack(player.listAudioTracks().find(({ language }) => language === 'es').name)")
late = Page(browser, "late").start_player(replaySeconds=64).wait_for_playback()
time.sleep(14)
pictures = {}
for page in early, late:
    page.print_record()
    pictures[page.name] = page.get_sample()["picture"]
report_result(max(pictures.values()) >= SECOND_START, f"both pages must be in the first half, below second 60, and show {pictures}; "
              f"jump and skip notices: {early.list_notices(('jump', 'skip')) + late.list_notices(('jump', 'skip'))}")
