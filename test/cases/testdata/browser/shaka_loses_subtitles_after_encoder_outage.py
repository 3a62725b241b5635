#!/usr/bin/env python3
"""Shaka Player must show all subtitles after an encoder's outage of 8 s. With --control the encoder keeps running."""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, report_result, start_ffmpeg, wait_until
from stock_pages import open_stock_page

RESTART_SECOND = 14 if IS_CONTROL else 200

deployment = Deployment(publisher_arguments=())
browser = Browser(deployment)
start_ffmpeg(deployment, 100, arguments=["-muxdelay", "0"])
deployment.wait_for_sequence(4)
page = open_stock_page(browser, "shaka", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8")
wait_until(lambda: page.get_sample().get("text"), 30, "the page shows subtitles")
time.sleep(4)
if not IS_CONTROL:
    deployment.stop_process("ffmpeg-final")
    time.sleep(8)
    start_ffmpeg(deployment, 100, RESTART_SECOND, arguments=["-muxdelay", "0"])
page.wait_for_picture(RESTART_SECOND + 16)
page.print_record()
samples = [sample for sample in page.list_samples() if (sample["picture"] or 0) > RESTART_SECOND + 1]
missing_count = sum(not sample["text"] for sample in samples)
freezes = page.list_freezes(samples[0]["time"])
report_result(missing_count > 10, f"{missing_count} of {len(samples)} samples, 10 per second, have no subtitle; freezes: {[seconds for _, seconds in freezes]}")
