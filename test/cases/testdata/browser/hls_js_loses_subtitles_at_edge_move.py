#!/usr/bin/env python3
"""hls.js must keep showing the subtitles of a replay when its edge is drained. With --control no edge is drained."""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, wait_until
from stock_pages import find_current_edge, open_stock_page, select_language

deployment = Deployment(edge_counts=(3,))
browser = Browser(deployment)
Encoder(deployment, encode_media("media", 180, languages=("en",), subtitles=("en",))).start_push(45)
deployment.wait_for_sequence(46)
page = open_stock_page(browser, "hls.js", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=88s")
page.wait_for_picture(10)
select_language(page, "en")
wait_until(lambda: page.get_sample()["text"], 15, "the page shows subtitles")
time.sleep(4)
drain_time = time.time()
if not IS_CONTROL:
    page.record_note("drain")
    deployment.run_command("drain", find_current_edge(page))
time.sleep(30)
page.print_record()
samples = page.list_samples(drain_time)
missing_count = sum(not sample["text"] for sample in samples)
report_result(missing_count > 50, f"{missing_count} of {len(samples)} samples, 10 per second, have no subtitle")
