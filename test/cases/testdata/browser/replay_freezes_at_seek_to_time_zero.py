#!/usr/bin/env python3
"""A replay in the browser player must follow a seek of the video element to time 0, without a freeze or a failover.

With --control the seek is to 0.5 s.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, Page, encode_media, report_result

deployment = Deployment()
browser = Browser(deployment)
Encoder(deployment, encode_media("media", 90, languages=("en", "es"), arguments=("-preset", "veryfast", "-level:v", "3.0"))).start_push(history_count=25)
deployment.wait_for_sequence(26)
page = Page(browser).start_player(replaySeconds=30).wait_for_playback()
time.sleep(5)
seek_time = time.time()
page.run_action(f"video.currentTime = {0.5 if IS_CONTROL else 0}")
time.sleep(8)
page.print_record()
freeze, notices, picture = page.get_longest_freeze(seek_time), page.list_notices(("failover",), seek_time), page.get_sample()["picture"]
report_result(freeze > 2.5 or bool(notices) or picture > 10, f"8 s after the seek, the picture is at {picture}; longest freeze {freeze} s, notices {notices}")
