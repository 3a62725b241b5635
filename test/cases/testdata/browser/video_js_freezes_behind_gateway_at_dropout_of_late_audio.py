#!/usr/bin/env python3
"""Behind the gateway, video.js must play on if late, separate fMP4 audio drops out for 8 s after the first file of a replay. With --control the audio is on time."""
from browser_harness import Browser, Deployment, encode_media, report_result, wait_until
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
encoder = LateAudioEncoder(deployment, encode_media("media", 70, languages=("en",)))
encoder.is_omitted = lambda track, index: track == "2" and 8 <= index < 12
encoder.start_push(history_count=3)
deployment.wait_for_sequence(9)
page = open_stock_page(browser, "video.js", start_gateway(deployment, "gateway") + "?sequence=8")
page.wait_for_picture(14)
has_continued = wait_until(lambda: (page.get_sample().get("picture") or 0) >= 30, 35)
page.print_record()
report_result(not has_continued, f"the picture is at second {page.get_sample().get('picture')}, expected at least 30")
