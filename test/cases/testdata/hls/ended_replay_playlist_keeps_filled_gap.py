#!/usr/bin/env python3
"""A replay playlist must include a late segment within a minute, also if the stream ends meanwhile.

One segment of rendition 1 is uploaded 3 s late, and the stream ends 15 segments later. Viewers load the replay playlist during
the filler, after the end, and 85 s after the late save. --control lets the stream continue.
"""
import time
from hls_harness import *

LATE_SEQUENCE = 22
deployment = Deployment(edge_counts=(1,))
deployment.start_ingest("--end-delay", "1s", "--segment-duration", "1s")
encoder = Encoder(deployment, encode_media("media", 130, "mpegts", ((160, 90, "100k"), (256, 144, "250k")), segment_duration=1))
encoder.get_delay = lambda track, index: 3 if track == "1" and index == LATE_SEQUENCE - 1 else 0
encoder.start_push(total_count=None if IS_CONTROL else LATE_SEQUENCE + 15, has_end=True)


def fetch_late_entry():
    return fetch_playlist(deployment.join_channel(query="replay=1h").variants[1]["url"]).segments[LATE_SEQUENCE - 1]


def lacks_media(entry: dict) -> bool:
    return entry["is_gap"] or "#EXT-X-SPILLWAY-FILLER" in entry["tags"]


deployment.wait_for_sequence(LATE_SEQUENCE)
if not lacks_media(fetch_late_entry()):
    raise RuntimeError("the late segment was expected to be filler at first")
deployment.wait_for_sequence(LATE_SEQUENCE + 16)
fetch_late_entry()
time.sleep(71)
entry = fetch_late_entry()
report_result(lacks_media(entry), f"85 s after its save, segment {entry['uri']} is listed as {'filler or a gap' if lacks_media(entry) else 'media'}; its URL has {len(fetch_url(entry['url']).body)} bytes")
