#!/usr/bin/env python3
"""video.js must play through a change of rendition after it has skipped the backlog of a publisher's pause. --control omits the pause."""
import signal
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import open_stock_page

deployment = Deployment(edge_counts=(1,), publisher_arguments=())
browser = Browser(deployment)
Encoder(deployment, encode_media("media", 80, languages=("en",))).start_push(5)
deployment.wait_for_sequence(7)
page = open_stock_page(browser, "video.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8")
page.wait_for_picture(14)
if not IS_CONTROL:
    deployment.signal_process("publisher", signal.SIGSTOP)
    time.sleep(9)
    deployment.signal_process("publisher", signal.SIGCONT)
page.wait_for_picture(30)
switch_time = time.time()
page.run_action("const { videoHeight } = document.querySelector('video');"
                "stock.tech(true).vhs.representations().forEach((rendition) => rendition.enabled(rendition.height !== videoHeight))")
time.sleep(14)
freeze_seconds = page.get_longest_freeze(switch_time)
report_result(freeze_seconds > 3, f"after the change of rendition, the picture froze for {freeze_seconds} s")
