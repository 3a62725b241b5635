#!/usr/bin/env python3
"""Behind the gateway, hls.js must keep the sound in step if late fMP4 audio drops out right after its first segment. With --control the audio is on time."""
import statistics
import time

from browser_harness import Browser, Deployment, encode_media, report_result
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
encoder = LateAudioEncoder(deployment, encode_media("media", 70, languages=("en",)))
encoder.is_omitted = lambda track, index: track == "2" and 7 <= index < 11
encoder.start_push(history_count=3)
deployment.wait_for_sequence(8)
page = open_stock_page(browser, "hls.js", start_gateway(deployment, "gateway") + "?sequence=8")
page.wait_for_picture(30)
start_time = time.time()
time.sleep(5)
offset = statistics.median(abs((sample["audio_second"] - int(sample["picture"]) + 8) % 16 - 8) for sample in page.list_samples(start_time) if sample["language"] and sample["picture"])
report_result(offset > 1, f"after the dropout, the sound and the picture differ by {offset} s")
