#!/usr/bin/env python3
"""The page must say for how long the selected audio, or the only rendition within max_bitrate, is filler. --control loses no upload."""
from browser_harness import *


def collect_texts(page: Page, is_done) -> list[tuple[str, str, str | None]]:
    texts = []
    while not is_done():
        texts.append((*page.evaluate_expression("[messageText.textContent, notice.hidden ? '' : notice.textContent]"), page.get_sample()["language"]))
        time.sleep(0.25)
    return texts


deployment = Deployment(edge_counts=(1,))
encoder = Encoder(deployment, encode_media("media", 160, languages=("en", "es")))
browser, fragment, lost = Browser(deployment), f"channel=final&token={deployment.create_token('hls')}&audio=en&max_bitrate=200kbps", {}
encoder.is_omitted = lambda track, index: not IS_CONTROL and index in lost.get(track, ())
encoder.start_push(history_count=5)
deployment.wait_for_sequence(5)
page = Page(browser, fragment=fragment).wait_for_playback()
first_index = encoder.next_index + 1
lost.update({"2": range(first_index, first_index + 8), "0": range(first_index + 15, first_index + 23)})
live_texts = collect_texts(page, lambda: encoder.next_index > first_index + 14)
held_texts = collect_texts(page, lambda: encoder.next_index > first_index + 27)
final_state = wait_until(lambda: page.get_sample()["state"] == "playing", 15)
page.run_action(f"player.seekBehindLive({2 * (deployment.get_newest_sequence() - first_index - 1)})")
end_time = time.time() + 10
replay_texts = collect_texts(page, lambda: time.time() > end_time)
page.print_record()
counts = {
    "substitute": sum("you hear Español" in notice for _, notice, _ in live_texts),
    "held picture": sum("interrupted" in message for message, _, _ in held_texts),
    "silent replay": sum("missing here" in notice for _, notice, _ in replay_texts),
}
has_wrong_count = any(counts.values()) if IS_CONTROL else min(counts.values()) < 8
report_result(has_wrong_count or not final_state or "missing" in held_texts[-1][1], f"samples with each message, at 4 per second: {counts}; last texts: {held_texts[-1]}")
