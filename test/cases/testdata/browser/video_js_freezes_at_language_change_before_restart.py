#!/usr/bin/env python3
"""A replay in video.js must continue after a change of the audio language.

The channel has two streams. The viewer changes the language 20 s before the end of the first, so that the
player's buffer spans the discontinuity. --control changes it 70 s before that end.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import open_stock_page, select_language

deployment = Deployment()
for name, first_second in ("first", 0), ("second", 1000):
    encode_media(name, 100, first_second, "mpegts", languages=("en", "es"), subtitles=("en", "es"))
browser = Browser(deployment)
Encoder(deployment, "first").start_push(history_count=50, end_count=50).thread.join()
deployment.wait_for_sequence(51)
Encoder(deployment, "second").start_push(history_count=15)
deployment.wait_for_sequence(67)
offset, change_second = (110, 30) if IS_CONTROL else (60, 80)
page = open_stock_page(browser, "video.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay={offset}s")
page.wait_for_picture(change_second)
change_time = time.time()
select_language(page, "es")
time.sleep(25)
page.print_record()
freeze = page.get_longest_freeze(change_time)
report_result(freeze > 5, f"the longest freeze in the 25 s after the change of language is {freeze} s")
