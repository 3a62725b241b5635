#!/usr/bin/env python3
"""Behind the gateway, Shaka Player must play if it joins in a dropout of separate MPEG-TS audio. With --control no audio is lost."""
from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result, wait_until
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
encoder = Encoder(deployment, encode_media("media", 60, container="mpegts", languages=("en",)))
encoder.is_omitted = lambda track, index: not IS_CONTROL and track == "2" and 4 <= index < 10
encoder.start_push(history_count=3)
deployment.wait_for_sequence(8)
page = open_stock_page(browser, "shaka", start_gateway(deployment, "gateway"))
has_played = wait_until(lambda: (page.get_sample().get("picture") or 0) >= 24, 30)
report_result(not has_played, f"the picture is at second {page.get_sample().get('picture')}, expected at least 24")
