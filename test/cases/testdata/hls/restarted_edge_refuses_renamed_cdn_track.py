#!/usr/bin/env python3
"""A live viewer of the CDN must keep its audio after a restarted encoder has renamed the track, also across a restart of the edge.

origin.retention is 20 s. The viewer joins, the encoder restarts with another NAME for its audio, and the entries with the old name expire.
The edge then restarts. --control omits that restart.
"""
import time
from hls_harness import *

deployment = Deployment(edge_counts=(1,), has_cdn=True, settings="origin: {retention: 20s}")
deployment.start_ingest("--segment-duration", "1s")
deployment.start_cdn()
encoder = Encoder(deployment, encode_media("media", 70, videos=((160, 90, "100k"),), languages=("en",), segment_duration=1)).start_push()
deployment.wait_for_sequence(4)
deployment.wait_for_cdn()
url = deployment.join_channel(query="start=cdn").tracks[0]["url"]
encoder.stop_push()
encoder = Encoder(deployment, "media")
encoder.master_text = encoder.master_text.replace('NAME="', 'NAME="renamed_')
encoder.start_push()
for _ in range(28):
    fetch_url(url)
    time.sleep(1)
if not IS_CONTROL:
    deployment.stop_process("edge-1")
    deployment.start_node("edge-1")
    deployment.run_command("status", "--wait", "20s")
status = wait_until(lambda: {200: 200, 404: 404}.get(fetch_url(url).status), 20, "the edge answers the CDN")
report_result(status != 200, f"the audio playlist has status {status}")
