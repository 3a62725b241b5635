#!/usr/bin/env python3
"""While the encoder is down, the seek bar at -0:25 must show the picture from 25 s before the last one. --control seeks while the encoder runs."""
from browser_harness import *

deployment = Deployment(edge_counts=(1,))
encoder = Encoder(deployment, encode_media("media", 160)).start_push(history_count=25)
deployment.wait_for_sequence(26)
page = Page(Browser(deployment), fragment=f"channel=final&token={deployment.create_token('hls')}").wait_for_playback()
if not IS_CONTROL:
    encoder.stop_push()
    time.sleep(30)
last_second = 2 * deployment.get_newest_sequence()
page.run_action("seekBar.value = -25; seekBar.dispatchEvent(new Event('change'))")
sample = wait_until(lambda: (sample := page.get_sample())["state"] == "playing" and not sample["isLive"] and sample["picture"] is not None and sample["picture"] < last_second - 10 and sample, 15)
time.sleep(1)
picture, bar_seconds = page.get_sample()["picture"], page.evaluate_expression("seekBar.valueAsNumber")
page.print_record()
report_result(not sample or abs(last_second - 25 - sample["picture"]) > 5 or abs(2 * deployment.get_newest_sequence() + bar_seconds - picture) > 5,
              f"the media ends at {last_second} s; the replay starts at {sample and sample['picture']} s, and at {picture} s the bar shows {bar_seconds} s")
