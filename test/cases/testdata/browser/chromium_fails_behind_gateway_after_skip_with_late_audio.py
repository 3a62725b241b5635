#!/usr/bin/env python3
"""Chromium's own player must play on after a pause of its gateway for 12 s, if separate fMP4 audio is 1.5 s late. With --control the audio is on time."""
import signal
import time

from browser_harness import Browser, Deployment, encode_media, report_result, wait_until
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
LateAudioEncoder(deployment, encode_media("media", 70, languages=("en",))).start_push(history_count=3)
deployment.wait_for_sequence(8)
page = open_stock_page(browser, "native", start_gateway(deployment, "gateway"))
page.wait_for_picture(20)
deployment.signal_process("gateway", signal.SIGSTOP)
time.sleep(12)
deployment.signal_process("gateway", signal.SIGCONT)
wait_until(lambda: page.list_events("error") or (page.get_sample().get("picture") or 0) >= 44, 25)
page.print_record()
errors = [event["detail"] for event in page.list_events("error")]
report_result(bool(errors), f"the player's errors are {errors}")
