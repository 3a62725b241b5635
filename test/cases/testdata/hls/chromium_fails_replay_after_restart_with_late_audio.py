#!/usr/bin/env python3
"""Chromium's own player must play a replay that starts in the first two segments of a restarted encoder, if separate audio is 1.5 s late.

The failure depends on timing, so the script runs several players. With --control the audio is on time.
"""
import time

from hls_harness import IS_CONTROL, Browser, Deployment, Encoder, Player, encode_media, fetch_playlist, format_time, report_result


def start_encoder(segment_count: int) -> Encoder:
    encoder = Encoder(deployment, "media")
    encoder.get_delay = lambda track, _: 1.5 if track == "2" and not IS_CONTROL else 0
    return encoder.start_push(total_count=segment_count)


deployment = Deployment(edge_counts=(1,), needs_players=True)
deployment.start_ingest()
browser = Browser(deployment)
encode_media("media", 50, videos=((128, 72, "40k"), (128, 72, "90k")), languages=("en",), frame_rate="10")
start_encoder(7).thread.join()
start_encoder(25)
deployment.wait_for_sequence(15)
segments = [segment for segment in fetch_playlist(deployment.join_channel(query="replay=100s").variants[0]["url"]).segments if segment["discontinuity"] == 1]
players = [Player(browser, "native").start_playback(deployment.get_join_url(query="from=" + format_time(segment["date"] + offset)))
           for segment in segments[:2] for offset in (0.25, 0.75, 1.25, 1.75)]
time.sleep(8)
report_result(any(player.has_failed() for player in players), f"errors and positions: {[(player.list_errors(), player.list_samples()[-1]['position']) for player in players]}")
