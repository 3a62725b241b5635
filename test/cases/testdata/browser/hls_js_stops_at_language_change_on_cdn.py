#!/usr/bin/env python3
"""On the CDN, a replay of the first half in stock hls.js must continue after a change of language, also once the second half has begun.

The replay begins in the break, so its video playlist has EXT-X-ENDLIST. With --control it plays from an edge.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, start_cdn
from stock_pages import open_stock_page, select_language

deployment = Deployment()
start_cdn(deployment, share="0%" if IS_CONTROL else "100%")
for name, first_second in ("first", 0), ("second", 1000):
    encode_media(name, 80, first_second, languages=("en", "es"), subtitles=("en", "es"))
browser = Browser(deployment)
Encoder(deployment, "first").start_push(history_count=40, end_count=40).thread.join()
deployment.wait_for_sequence(41)
page = open_stock_page(browser, "hls.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=76s")
page.wait_for_picture(1)
Encoder(deployment, "second").start_push()
deployment.wait_for_sequence(44)
change_time = time.time()
select_language(page, "es")
time.sleep(30)
page.print_record()
freeze, language = page.get_longest_freeze(change_time), page.get_sample()["language"]
report_result(freeze > 5 or language != "es", f"30 s after the change to es, the sound is {language}, and the longest freeze is {freeze} s")
