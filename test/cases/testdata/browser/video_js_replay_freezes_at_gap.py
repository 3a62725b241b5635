#!/usr/bin/env python3
"""A replay in video.js on the CDN must pass the gaps that a restart of the publisher has left. With --control it plays from an edge."""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, report_result, start_cdn, start_ffmpeg
from stock_pages import open_stock_page

deployment = Deployment()
start_cdn(deployment, share="0%" if IS_CONTROL else "100%")
browser = Browser(deployment)
start_ffmpeg(deployment, 150, arguments=["-muxdelay", "0"])
deployment.wait_for_sequence(8)
deployment.stop_process("publisher")
time.sleep(4.5)
deployment.start_publisher()
deployment.wait_for_sequence(13)
page = open_stock_page(browser, "video.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=20s")
time.sleep(55)
page.print_record()
report_result(page.get_longest_freeze() > 25, f"the longest freeze was {page.get_longest_freeze()} s, and the last picture is {page.get_sample()['picture']}")
