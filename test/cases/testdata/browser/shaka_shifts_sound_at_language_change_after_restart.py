#!/usr/bin/env python3
"""Shaka Player's sound must match its picture after a change of language, also if the encoder has restarted since the join.

ffmpeg restarts after a pause of 4 s. With --control it restarts without a pause.
"""
import statistics
import time

from browser_harness import IS_CONTROL, Browser, Deployment, report_result, start_ffmpeg, wait_until
from stock_pages import open_stock_page

SECOND_START = 1000
deployment = Deployment(publisher_arguments=())
browser = Browser(deployment)
start_ffmpeg(deployment, 20, container="fmp4")
deployment.wait_for_sequence(3)
page = open_stock_page(browser, "shaka", f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8")
page.wait_for_picture(4)
deployment.processes["ffmpeg-final"].wait()
time.sleep(0 if IS_CONTROL else 4)
start_ffmpeg(deployment, 60, SECOND_START, "fmp4")
page.wait_for_picture(SECOND_START + 14)
page.run_action("stock.selectAudioTrack(stock.getAudioTracks().find(({ language }) => language === 'es'))")
wait_until(lambda: page.get_sample()["language"] == "es", 10)
start_time = time.time()
time.sleep(6)
page.print_record()
offsets = [(sample["audio_second"] - int(sample["picture"]) + 8) % 16 - 8
           for sample in page.list_samples(start_time) if sample["language"] == "es" and sample["picture"]]
offset = statistics.median(offsets) if offsets else None
report_result(offset is None or abs(offset) >= 2, f"after the change, the offset of the sound es from the picture is {offset} s")
