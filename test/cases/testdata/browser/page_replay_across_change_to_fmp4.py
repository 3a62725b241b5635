#!/usr/bin/env python3
"""ffmpeg restarts from MPEG-TS to fMP4 with separate audio. A replay must play through that. --control restarts with MPEG-TS, and --multiplexed begins without separate audio."""
from browser_harness import *

deployment = Deployment(edge_counts=(1,), publisher_arguments=())
browser = Browser(deployment)
if "--multiplexed" in sys.argv:
    encoder = Encoder(deployment, encode_media("first", 60, container="mpegts")).start_push()
else:
    start_ffmpeg(deployment, 60)
deployment.wait_for_sequence(3)
page = Page(browser, fragment=f"channel=final&token={deployment.create_token('hls')}").wait_for_playback()
deployment.wait_for_sequence(9)
live_time = time.time()
encoder.stop_push() if "--multiplexed" in sys.argv else deployment.stop_process("ffmpeg-final")
start_ffmpeg(deployment, 90, first_second=100, container="mpegts" if IS_CONTROL else "fmp4")
time.sleep(18)
live_freeze, start_time = page.get_longest_freeze(live_time), time.time()
page.run_action("rewindButton.click()")
wait_until(lambda: not (sample := page.get_sample())["isLive"] and sample["state"] == "playing" and (sample["picture"] or 100) < 100, 15, "the replay plays the first encoder's media")
start_time = time.time()
page.wait_for_picture(106)
page.print_record()
freeze, states = page.get_longest_freeze(start_time), {event["detail"] for event in page.list_events("status", start_time)}
report_result(freeze > 2.5 or "slow" in states, f"the replay froze for {freeze} s with the states {states}, and live playback for {live_freeze} s")
