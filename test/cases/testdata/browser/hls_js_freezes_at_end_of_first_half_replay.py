#!/usr/bin/env python3
"""A replay of the first half in stock hls.js must end or continue at the end of that stream, also once the second half has begun.

The replay begins in the break, and buffers all of its ended playlist. Then its edge dies, unless --control is given.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import find_current_edge, open_stock_page

SECOND_START = 1000
deployment = Deployment()
encode_media("first", 40, languages=("en", "es"))
encode_media("second", 60, SECOND_START, languages=("en", "es"))
browser = Browser(deployment)
Encoder(deployment, "first").start_push(history_count=20, end_count=20).thread.join()
deployment.wait_for_sequence(21)
page = open_stock_page(browser, "hls.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=28s")
page.wait_for_picture(1)
Encoder(deployment, "second").start_push()
time.sleep(8)
if not IS_CONTROL:
    deployment.stop_process(find_current_edge(page))
time.sleep(37)
page.print_record()
picture, has_ended = page.get_sample()["picture"], page.evaluate_expression("document.querySelector('video').ended")
report_result(picture < SECOND_START and not has_ended, f"17 s after the first half's end, the picture is at second {picture}, and ended is {has_ended}")
