#!/usr/bin/env python3
"""`watch --output` must skip the segments that all renditions with the lowest one's codecs lack, and continue after them.

The ladder has H.264 for the low rendition and H.265 for the high one. The low rendition lacks 18 consecutive segments.
--control omits 3 segments.
"""
from client_harness import *

deployment = Deployment(edge_count=1)
deployment.start_ingest()
encode_track("low", PICTURE_SOURCE, "-c:v libx264 -preset ultrafast -g 48 -b:v 80k", "ts")
encode_track("high", PICTURE_SOURCE, "-c:v libx265 -preset ultrafast -b:v 300k -x265-params log-level=error:pools=1:open-gop=0:keyint=48:min-keyint=48", "ts")
push_tracks(deployment.get_ingest_url("final"), "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=150000,CODECS=\"avc1.42c00b\"\nlow/index.m3u8\n"
            "#EXT-X-STREAM-INF:BANDWIDTH=400000,CODECS=\"hvc1.1.6.L30.90\"\nhigh/index.m3u8\n",
            {"low": "ts", "high": "ts"}, lambda name, index: name == "low" and 5 <= index < (8 if IS_CONTROL else 23))
deployment.wait_for_saves("final", 3)
exit_code, events, error_text = deployment.run_watch("final", "--segments", "8", "--output", "recording.ts")
print([(event["event"], event.get("sequence", event.get("first")), event.get("rendition")) for event in events])
report_result(exit_code != 0, f"watch exited with {exit_code}: {error_text.strip()[-160:]}")
