#!/usr/bin/env python3
"""A segment must keep its media sequence number in a replay playlist (RFC 8216, section 6.2.1).

origin.retention is 20 s. After the join, the stream ends and the next one begins at once. The same URL is reloaded until that end has expired.
--control restarts the encoder without EXT-X-ENDLIST.
"""
import time
from hls_harness import *

deployment = Deployment(edge_counts=(1,), settings="origin: {retention: 20s}")
deployment.start_ingest("--end-delay", "1s", "--segment-duration", "1s")
Encoder(deployment, encode_media("media", 60, videos=((160, 90, "100k"),), segment_duration=1)).start_push(total_count=8, has_end=not IS_CONTROL)
deployment.wait_for_sequence(2)
url = deployment.join_channel(query="replay=2s").variants[0]["url"]
deployment.wait_for_sequence(8 if IS_CONTROL else 9)
Encoder(deployment, "media").start_push()
numbers, playlist = {}, fetch_playlist(url)
for _ in range(32):
    response = fetch_url(url)
    # A replay names its stream, so it is gone once the last segment of that stream has expired.
    if response.status == 404 and playlist.has_ended and len(playlist.segments) <= 3:
        break
    assert response.status == 200, f"got status {response.status} after a playlist of {len(playlist.segments)} segments"
    playlist = MediaPlaylist(url, response.text)
    for segment in playlist.segments:
        numbers.setdefault(segment["uri"], set()).add(segment["sequence"])
    time.sleep(1)
changed_uris = [uri for uri in numbers if len(numbers[uri]) > 1]
report_result(bool(changed_uris), f"{len(changed_uris)} segments changed their number")
