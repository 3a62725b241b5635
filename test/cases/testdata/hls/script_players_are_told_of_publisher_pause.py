#!/usr/bin/env python3
"""The code of docs/guides/hls.md must show a notice while the publisher is stopped for 10 s, and each script player must then return to the live point."""
import pathlib
import re
import signal
import time

GUIDE_TEXT = pathlib.Path("docs/guides/hls.md").read_text()

from hls_harness import Browser, Deployment, Encoder, Player, encode_media, report_result, wait_until  # noqa: E402

notice_code = next(block for block in re.findall(r"(?s)```js\n(.*?)```", GUIDE_TEXT) if "notice" in block)
deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 100, videos=((160, 90, "100k"),), languages=("en",))).start_push(history_count=4)
deployment.wait_for_sequence(7)
browser = Browser(deployment)
players = [Player(browser, name).start_playback(deployment.get_join_url()) for name in ("hls.js", "shaka", "video.js")]
wait_until(lambda: all(player.list_playing_samples() for player in players), 30, "playback starts")
for player in players[:2]:
    player.evaluate_expression(f"{{ {notice_code}\nwindow.notice = notice; }} 0")


def list_notices() -> list[str]:
    return [player.evaluate_expression("notice.textContent") for player in players[:2]]


def list_delays() -> list[float]:
    """Returns each player's distance from the clock, up to a constant."""
    return [time.time() - player.evaluate_expression("video.currentTime") for player in players]


time.sleep(4)
delays, notices_before = list_delays(), list_notices()
deployment.processes["publisher"].send_signal(signal.SIGSTOP)
time.sleep(10)
notices_during = list_notices()
deployment.processes["publisher"].send_signal(signal.SIGCONT)
time.sleep(14)
added_delays = [round(after - before, 1) for before, after in zip(delays, list_delays())]
notices_after = list_notices()
report_result(any(notices_before + notices_after) or not all(notices_during) or max(added_delays) > 2.5,
              f"added delays: {added_delays} s; notices: {notices_before}, {notices_during}, {notices_after}; freezes: {[player.list_freezes() for player in players]}; errors: {[player.list_errors() for player in players]}")
