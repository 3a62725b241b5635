#!/usr/bin/env python3
"""hls.js must keep showing the subtitles of a replay when its edge is drained. With --control no edge is drained.

--plain-server changes the pathway between two plain web servers instead, and --guide adds the guide's code to the page.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, wait_until
from plain_server import add_stream, pathway_ports, start_pathways
from stock_pages import IS_PLAIN_SERVER, USES_GUIDE, find_current_edge, open_stock_page, run_guide_code, select_language

deployment = Deployment(edge_counts=(3,))
browser = Browser(deployment)
encode_media("media", 180, languages=("en",), subtitles=("en",))
if IS_PLAIN_SERVER:
    start_pathways()
    url = add_stream("media", lambda _: (45, True), window_length=45)
else:
    Encoder(deployment, "media").start_push(45)
    deployment.wait_for_sequence(46)
    url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8?replay=88s"
page = open_stock_page(browser, "hls.js", url)
page.wait_for_picture(10)
if USES_GUIDE:
    run_guide_code(page, 0)
select_language(page, "en")
wait_until(lambda: page.get_sample()["text"], 15, "the page shows subtitles")
time.sleep(4)
drain_time = time.time()
if IS_PLAIN_SERVER:
    pathway_ports.reverse()
elif not IS_CONTROL:
    page.record_note("drain")
    deployment.run_command("drain", find_current_edge(page))
time.sleep(30)
page.print_record()
samples = page.list_samples(drain_time)
missing_count = sum(not sample["text"] for sample in samples)
report_result(missing_count > 50, f"{missing_count} of {len(samples)} samples, 10 per second, have no subtitle")
