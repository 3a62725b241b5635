#!/usr/bin/env python3
"""Behind the gateway, Chromium's own player must play through 4 s without audio that is 1.5 s late. With --control the audio is on time and complete."""
from browser_harness import IS_CONTROL, Browser, Deployment, encode_media, report_result, wait_until
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
encoder = LateAudioEncoder(deployment, encode_media("media", 50, languages=("en",)))
encoder.is_omitted = lambda track, index: not IS_CONTROL and track == "2" and 13 <= index < 15
encoder.start_push(history_count=3)
deployment.wait_for_sequence(8)
page = open_stock_page(browser, "native", start_gateway(deployment, "gateway"))
page.wait_for_picture(22)
wait_until(lambda: page.list_events("error") or (page.get_sample().get("picture") or 0) >= 34, 25)
page.print_record()
errors = [event["detail"] for event in page.list_events("error")]
report_result(bool(errors), f"the player's errors are {errors}")
