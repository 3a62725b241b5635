#!/usr/bin/env python3
"""Behind the gateway, Chromium's own player must play a channel whose audio is uploaded 1.5 s late. With --control it is on time."""
import time

from browser_harness import Browser, Deployment, encode_media, report_result
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
containers = ("fmp4", "mpegts")
for container in containers:
    LateAudioEncoder(deployment, encode_media(container, 40, container=container, languages=("en",)), container).start_push()
deployment.wait_for_sequence(5, containers[-1])
pages = [open_stock_page(browser, "native", start_gateway(deployment, f"gateway-{container}", container), container) for container in containers]
time.sleep(12)
for page in pages:
    page.print_record()
errors = [(page.name, event["detail"]) for page in pages for event in page.list_events("error")]
report_result(bool(errors), f"the players' errors are {errors}")
