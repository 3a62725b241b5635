#!/usr/bin/env python3
"""The encoder of a stream with separate audio stops. Stock hls.js on the CDN must show the last segment only once. --control plays from an edge."""
from browser_harness import *

deployment = Deployment(publisher_arguments=())
start_cdn(deployment, share="0%" if IS_CONTROL else "100%")
encode_media("first", 90, languages=("en",))
page = Page(Browser(deployment))
encoder = Encoder(deployment, "first").start_push(history_count=4)
deployment.wait_for_sequence(5)
url = f"https://{deployment.steering_addresses[0]}/hls/{deployment.create_token('hls')}/final/index.m3u8"
page.run_action("window.player = { addEventListener() {}, getStatus: () => ({ state: 'playing', isLive: true }) }")
page.run_action(f"import('hls.js').then(({{ default: Hls }}) => {{ window.hls = new Hls(); hls.attachMedia(video); hls.loadSource('{url}'); }})")
wait_until(lambda: page.get_sample().get("picture"), 30, "hls.js plays")
wait_until(lambda: IS_CONTROL or CDN_ADDRESS in page.evaluate_expression("hls.latestLevelDetails.url"), 10, "hls.js uses the CDN")
time.sleep(4)
# Four segments hold a whole number of AAC frames. After the third, the audio ends 16 ms after the video.
wait_until(lambda: encoder.next_index % 4 == 2, 15, "the encoder has uploaded the second of four segments")
wait_until(lambda: encoder.next_index % 4 == 3, 15, "the encoder has uploaded the third of four segments")
encoder.stop_push()
time.sleep(18)
steps = [(before, after) for _, before, after in page.list_picture_steps() if after < before - 1]
report_result(bool(steps), f"the picture's steps backwards: {steps}")
