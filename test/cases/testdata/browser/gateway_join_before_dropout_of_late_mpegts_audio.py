#!/usr/bin/env python3
"""Behind the gateway, script players must play if late, separate MPEG-TS audio drops out right after their first segment.

Segment 8 has the audio of segment 7, and that of segments 8 to 11 is lost. With --control the audio is on time and complete.
"""
from browser_harness import IS_CONTROL, Browser, Deployment, encode_media, report_result, wait_until
from late_audio import LateAudioEncoder
from stock_pages import open_stock_page, start_gateway

deployment = Deployment()
browser = Browser(deployment)
encoder = LateAudioEncoder(deployment, encode_media("media", 60, container="mpegts", languages=("en",)))
encoder.is_omitted = lambda track, index: not IS_CONTROL and track == "2" and 7 <= index < 11
encoder.start_push(history_count=3)
deployment.wait_for_sequence(10)
pages = [open_stock_page(browser, name, start_gateway(deployment, name) + "?sequence=8") for name in ("hls.js", "shaka", "video.js")]


def list_stopped_players() -> list[str]:
    return [page.name for page in pages if (page.get_sample().get("picture") or 0) < 28]


wait_until(lambda: not list_stopped_players(), 35)
report_result(bool(stopped := list_stopped_players()), f"these players have not reached second 28 within 35 s: {stopped}")
