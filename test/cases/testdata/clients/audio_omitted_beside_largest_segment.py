#!/usr/bin/env python3
"""The selected audio must be delivered beside a video segment that is just below the limit of 15.5 MiB.

A free box pads one video segment to 15.49 MiB. --control pads it to 15 MiB.
"""
import os, struct
from client_harness import IS_CONTROL, PICTURE_SOURCE, TONE_SOURCE, Deployment, encode_track, list_frame_hashes, push_tracks, report_result

deployment = Deployment(edge_count=1)
deployment.start_ingest()
encode_track("video", PICTURE_SOURCE, "-c:v libx264 -preset ultrafast -g 48", "m4s")
encode_track("audio", TONE_SOURCE, "-c:a ac3 -b:a 448k -ac 6", "m4s")
padding_length = int((15 if IS_CONTROL else 15.49) * 2**20) - os.path.getsize("video/2.m4s")
with open("video/2.m4s", "ab") as segment_file:
    segment_file.write(struct.pack(">I", padding_length) + b"free" + bytes(padding_length - 8))
push_tracks(deployment.get_ingest_url("final"), '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="main",DEFAULT=YES,URI="audio/index.m3u8"\n'
            '#EXT-X-STREAM-INF:BANDWIDTH=20000000,AUDIO="a"\nvideo/index.m3u8\n', {"video": "m4s", "audio": "m4s"})
deployment.wait_for_saves("final", 7)
exit_code, events, log = deployment.run_watch("final", "--from", "2000-01-01T00:00:00Z", "--segments", "5", "--output", "replay.ts")
expected_count = sum(event["duration_ms"] for event in events if event["event"] == "segment") // 32
frame_count = len(list_frame_hashes("replay.ts", stream="0:a:0")[0])
report_result(frame_count < expected_count - 2, f"watch exits with {exit_code} {log!r}, and records {frame_count} of {expected_count} audio frames; "
              f"saved audio lengths: {[save['tracks'][0].get('length') for save in deployment.list_saves('final')[:5]]}")
