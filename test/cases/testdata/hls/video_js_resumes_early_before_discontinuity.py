#!/usr/bin/env python3
"""With dvr=, video.js must resume where it has paused for 60 s, also if a discontinuity follows that position closely.

In a pause it loads only audio, and waits at the discontinuity for the video. Each reload meanwhile lowers the index of the waiting
segment, but the request reads that index in the old playlist. --control has no discontinuity.
--plain-server lists the same window without Spillway in the path.
"""
from hls_harness import *

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "browser"))
from plain_server import PlainServer, add_stream  # noqa: E402

HISTORY_COUNT, WINDOW_LENGTH = 80, 60


def get_tags(_: str, index: int) -> str:
    return "#EXT-X-DISCONTINUITY\n" if not IS_CONTROL and index - HISTORY_COUNT in (-20, 4, 9) else ""


def start_spillway() -> str:
    deployment.start_ingest()
    encoder = Encoder(deployment, media_directory)
    encoder.get_tags = lambda track, index, first_index: get_tags(track, index)
    encoder.start_push(history_count=HISTORY_COUNT)
    deployment.wait_for_sequence(HISTORY_COUNT + 1)
    return deployment.get_join_url(query="dvr=2m")


def start_plain_server() -> str:
    PlainServer()
    return add_stream(media_directory, lambda seconds: (HISTORY_COUNT + 2 + int(seconds / 2), False), WINDOW_LENGTH, get_tags)


deployment = Deployment(needs_players=True)
media_directory = encode_media("media", 2 * HISTORY_COUNT + 140, "mpegts", videos=((96, 54, "40k"), (160, 90, "100k")), languages=("en",))
player = Player(Browser(deployment), "video.js")
player.start_playback(start_plain_server() if "--plain-server" in sys.argv else start_spillway())
wait_until(player.list_playing_samples, 40, "playback starts")
time.sleep(2)
paused_position = player.evaluate_expression("video.pause(); video.currentTime")
time.sleep(60)
player.evaluate_expression("video.play(); 0")
time.sleep(10)
distance = player.evaluate_expression("video.currentTime") - paused_position
report_result(distance < 0, f"video.js plays {abs(distance):.0f} s {'before' if distance < 0 else 'after'} its paused position")
