#!/usr/bin/env python3
"""video.js must keep the selected audio and subtitles when its edge dies. With --control the edge is drained instead.

--plain-server stops one of two plain web servers instead, and --guide adds the guide's code to the pages.
"""
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, wait_until
from plain_server import add_stream, count_segments, pathway_ports, start_pathways
from stock_pages import IS_PLAIN_SERVER, USES_GUIDE, find_current_edge, open_stock_page, run_guide_code, select_language

deployment = Deployment(edge_counts=(3,))
browser = Browser(deployment)
encode_media("media", 110, languages=("en", "es"), subtitles=("en", "es"))
if IS_PLAIN_SERVER:
    preferred_server = start_pathways()
    urls = [add_stream("media", lambda seconds: (count_segments(seconds), False))] * 6
else:
    Encoder(deployment, "media").start_push(10)
    deployment.wait_for_sequence(11)
    url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"
    urls = [url, url + "?replay=15s"] * 3
pages = [open_stock_page(browser, "video.js", url, url.partition("?")[2]) for url in urls]
for page in pages:
    page.wait_for_picture(14)
    if USES_GUIDE:
        run_guide_code(page, 1)
    select_language(page, "es")
    time.sleep(0.7)  # This spreads the reloads. One must fail before the steering manifest changes.
for page in pages:
    wait_until(lambda: (sample := page.get_sample())["language"] == "es" and sample["text"].startswith("es"), 15, "the page plays es")
edge_names = ["the plain server" if IS_PLAIN_SERVER else find_current_edge(page) for page in pages]
edge_name = max(edge_names, key=edge_names.count)
if IS_PLAIN_SERVER:
    preferred_server.close_listener()
    pathway_ports.reverse()  # No steering server can react sooner.
elif IS_CONTROL:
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
