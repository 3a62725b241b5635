#!/usr/bin/env python3
"""Shaka Player must leave a dead edge also if the edges differ only in their ports. With --control the edge is drained instead."""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import find_current_edge, open_stock_page

deployment = Deployment(edge_counts=(3,))
browser = Browser(deployment)
Encoder(deployment, encode_media("media", 130, languages=("en",), subtitles=("en",))).start_push(30)
deployment.wait_for_sequence(31)
page = open_stock_page(browser, "shaka", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=58s")
# Chromium reports a namespace with only a loopback device as offline, and players then handle errors differently.
page.run_action("Object.defineProperty(navigator, 'onLine', { value: true })")
page.wait_for_picture(14)
failure_time = time.time()
if IS_CONTROL:
    deployment.run_command("drain", find_current_edge(page))
else:
    deployment.stop_process(find_current_edge(page))
time.sleep(30)
error_count = len(page.list_events("error", failure_time + 20))
report_result(error_count > 0, f"{error_count} errors came over 20 s after the failure, and the longest freeze was {page.get_longest_freeze(failure_time)} s")
