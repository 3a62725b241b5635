#!/usr/bin/env python3
"""Shaka Player must end the replay of an ended stream from ffmpeg, with separate fMP4 audio. --control uses hls.js."""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, report_result, start_ffmpeg
from stock_pages import open_stock_page

deployment = Deployment()
browser = Browser(deployment)
start_ffmpeg(deployment, 20, container="fmp4")
deployment.wait_for_sequence(11)
url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=12s"
page = open_stock_page(browser, "hls.js" if IS_CONTROL else "shaka", url)
page.wait_for_picture(19)
time.sleep(10)
has_ended, position, duration = page.evaluate_expression("[video.ended, video.currentTime, video.duration]")
report_result(not has_ended, f"9 s after the last frame, the position is {position} of {duration} s, and ended is {has_ended}")
