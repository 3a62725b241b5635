#!/usr/bin/env python3
"""video.js must keep the selected audio and subtitles when its edge dies. With --control the edge is drained instead."""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, wait_until
from stock_pages import find_current_edge, open_stock_page, select_language

deployment = Deployment(edge_counts=(3,))
browser = Browser(deployment)
Encoder(deployment, encode_media("media", 110, languages=("en", "es"), subtitles=("en", "es"))).start_push(10)
deployment.wait_for_sequence(11)
url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"
pages = [open_stock_page(browser, "video.js", url + query, query) for query in ("", "?replay=15s") * 3]
for page in pages:
    page.wait_for_picture(14)
    select_language(page, "es")
    time.sleep(0.7)  # This spreads the reloads. One must fail before the steering manifest changes.
for page in pages:
    wait_until(lambda: (sample := page.get_sample())["language"] == "es" and sample["text"].startswith("es"), 15, "the page plays es")
edge_names = [find_current_edge(page) for page in pages]
edge_name = max(edge_names, key=edge_names.count)
if IS_CONTROL:
    deployment.run_command("drain", edge_name)
else:
    deployment.stop_process(edge_name)
time.sleep(15)
changed_count = 0
for page in pages:
    page.print_record()
    samples = page.list_samples(time.time() - 3)
    changed_count += {sample["language"] for sample in samples} - {None} != {"es"} or {sample["text"][:2] for sample in samples} - {""} != {"es"}
report_result(changed_count > 0, f"{changed_count} of the {edge_names.count(edge_name)} players of {edge_name} have lost the selected sound or subtitles")
