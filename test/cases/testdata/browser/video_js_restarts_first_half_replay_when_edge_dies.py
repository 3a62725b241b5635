#!/usr/bin/env python3
"""video.js must not return to second 0 if its edge dies just before the end of a first-half replay, during the second half.

The replays begin in the break. --control leaves the edge running.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import find_current_edge, open_stock_page

deployment = Deployment(edge_counts=(2, 1))
for name, duration, first_second in ("first", 40, 0), ("second", 60, 1000):
    encode_media(name, duration, first_second)
browser = Browser(deployment)
Encoder(deployment, "first").start_push(history_count=20, end_count=20).thread.join()
deployment.wait_for_sequence(21)
page = open_stock_page(browser, "video.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=24s")
page.wait_for_picture(18)
Encoder(deployment, "second").start_push()
page.wait_for_picture(39.4)
if not IS_CONTROL:
    deployment.stop_process(find_current_edge(page))
time.sleep(10)
page.print_record()
steps = [step[1:] for step in page.list_picture_steps() if step[2] < step[1]]
report_result(bool(steps), f"backward steps of the picture: {steps}")
