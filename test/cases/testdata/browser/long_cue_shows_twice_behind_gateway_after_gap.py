#!/usr/bin/env python3
"""Behind the gateway, hls.js must show a cue once that the encoder repeats on both sides of a gap in MPEG-TS. With --control there is no gap."""
from browser_harness import IS_CONTROL, Browser, Deployment, Encoder, encode_media, report_result
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
encode_media("media", 44, container="mpegts", languages=("en",), subtitles=("en",))
for index in range(22):
    with open(f"media/sen/{index}.vtt", "w") as text_file:
        text_file.write("WEBVTT\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:126000\n\n" + "00:00:21.000 --> 00:00:27.000\nen 21\n\n" * (10 <= index <= 13))
encoder = Encoder(deployment, "media")
encoder.is_omitted = lambda track, index: not IS_CONTROL and index == 11
encoder.start_push(history_count=3)
deployment.wait_for_sequence(5)
page = open_stock_page(browser, "hls.js", start_gateway(deployment, "gateway") + "?subtitles=en")
page.wait_for_picture(28)
texts = sorted({sample["text"] for sample in page.list_samples() if sample["text"]})
if not texts:
    raise RuntimeError("the player showed no cue")
report_result(texts != ["en 21"], f"the player showed {texts}, expected ['en 21']")
