#!/usr/bin/env python3
"""Chromium's own player must continue when ffmpeg (MPEG-TS, separate audio) stops cleanly and is started again.

The last segment lasts 0.8 s, or 2 s with --control. With --end the encoder is not started again.
"""
import sys
import time

from browser_harness import IS_CONTROL, Browser, Deployment, report_result, start_ffmpeg
from stock_pages import open_stock_page, start_gateway

deployment = Deployment(publisher_arguments=())
browser = Browser(deployment)
start_ffmpeg(deployment, 60, arguments=["-muxdelay", "0", "-t", "20" if IS_CONTROL else "20.8"])
deployment.wait_for_sequence(4)
url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"
pages = [open_stock_page(browser, "native", url, "edge"), open_stock_page(browser, "native", start_gateway(deployment, "gateway"), "gateway")]
deployment.processes["ffmpeg-final"].wait()
if "--end" not in sys.argv:
    start_ffmpeg(deployment, 60, first_second=112, arguments=["-muxdelay", "0"])
time.sleep(20)
for page in pages:
    page.print_record()
errors = {page.name: event["detail"] for page in pages for event in page.list_events("error")}
report_result(bool(errors), f"the last pictures are {[page.get_sample()['picture'] for page in pages]}, and the errors are {errors}")
