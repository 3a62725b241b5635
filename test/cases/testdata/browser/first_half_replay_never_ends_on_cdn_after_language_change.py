#!/usr/bin/env python3
"""On the CDN, a stock player's replay of the first half must end, or continue with sound, if its language changes after the second half has begun.

The replay begins in the break, so its first playlists have EXT-X-ENDLIST. --control omits the change of language.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, start_cdn
from stock_pages import open_stock_page, select_language

SECOND_START = 1000
deployment = Deployment()
start_cdn(deployment, share="100%")
for name, first_second in ("first", 0), ("second", SECOND_START):
    encode_media(name, 40, first_second, languages=("en", "es"), subtitles=("en", "es"))
browser = Browser(deployment)
Encoder(deployment, "first").start_push(history_count=20, end_count=20).thread.join()
deployment.wait_for_sequence(21)
pages = {name: open_stock_page(browser, name, f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=36s")
         for name in ("shaka", "video.js")}
for page in pages.values():
    page.wait_for_picture(8)
Encoder(deployment, "second").start_push()
deployment.wait_for_sequence(24)
for name, page in () if IS_CONTROL else pages.items():
    select_language(page, "es")
time.sleep(38)
failures = {}
for name, page in pages.items():
    page.print_record()
    sample = page.get_sample()
    if not page.evaluate_expression("document.querySelector('video').ended") and not ((sample["picture"] or 0) >= SECOND_START and sample["language"]):
        failures[name] = sample["picture"], sample["language"]
report_result(bool(failures), f"(picture, sound) of the players that have neither ended nor continued with sound: {failures}")
