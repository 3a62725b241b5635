#!/usr/bin/env python3
"""Six pages seek repeatedly to second 7 of a replay with separate audio, where all three renditions have filler.
The picture must not freeze at a switch into a rendition's first segment after filler. --control: no filler."""
from browser_harness import *

SEEK_SECOND = 7
deployment = Deployment(edge_counts=(1,))
encode_media("media", 130, bitrates=("100k", "200k", "300k"), languages=("en",))
browser = Browser(deployment)
encoder = Encoder(deployment, "media")
omitted = {"0": {3, 4, 5, 9, 10, 11, 14, 15, 16}, "1": {3, 9, 10, 11, 14, 15}, "2": {3, 4, 9, 11, 14, 16}}
encoder.is_omitted = lambda track, index: not IS_CONTROL and index in omitted.get(track, ())
encoder.start_push()
deployment.wait_for_sequence(16)

pages = [Page(browser, f"page-{number}") for number in range(6)]
for page in pages:
    page.evaluate_expression("performance.setResourceTimingBufferSize(9999)")
    page.start_player(replaySeconds=600)
for page in pages:
    page.wait_for_playback()
time.sleep(1)
sample = pages[-1].get_sample()
start_time = sample["time"] - sample["behindLiveSeconds"] - sample["picture"]
due_times, end_time = [time.time() + number for number in range(6)], time.time() + 75
while time.time() < end_time:
    for number, page in enumerate(pages):
        if time.time() > due_times[number]:
            page.run_action(f"player.seekBehindLive({time.time() - start_time - SEEK_SECOND})")
            due_times[number] = time.time() + 6 + 1.5 * number
    time.sleep(0.1)
for page in pages:
    print(page.name, "seeks", len(page.list_events("action")), "freezes", [seconds for _, seconds in page.list_freezes()], [step[1:] for step in page.list_picture_steps() if 9 < step[1] < 11], len(page.list_notices(("stall",))))
    for instant, seconds in page.list_freezes():
        if seconds > 2.5:
            print("   ", page.evaluate_expression(f"performance.getEntriesByType('resource').map((e) => [((performance.timeOrigin + e.startTime) / 1000 - {instant}).toFixed(2), e.name.split('?')[0].split('/').slice(-2).join('/') + (e.name.includes('filler') ? ' filler' : '')]).filter(([t, name]) => t > -3 && t < 3 && !name.includes('audio')).join('; ')"))
steps = [step[1:] for page in pages for step in page.list_picture_steps() if 9.7 < step[1] < 10 and 12.7 < step[2] < 13.5]
report_result(bool(steps), f"the picture froze at the switch from the middle to the highest rendition, and stepped: {steps}")
