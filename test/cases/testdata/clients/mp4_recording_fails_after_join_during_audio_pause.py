#!/usr/bin/env python3
"""An MP4 recording that begins while separate audio pauses must continue when the audio returns.

The channel has VP9 and mono AAC, whose uploads pause for 8 segments. `watch --output` joins during the pause. --control uses stereo.
"""
from client_harness import *

deployment = Deployment(edge_count=1)
deployment.start_ingest()
encode_track("video", PICTURE_SOURCE, "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 48 -keyint_min 48", "m4s")
encode_track("audio", TONE_SOURCE, f"-c:a aac -ac {2 if IS_CONTROL else 1}", "m4s")
push_tracks(deployment.get_ingest_url("final"), '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="main",DEFAULT=YES,URI="audio/index.m3u8"\n'
            '#EXT-X-STREAM-INF:BANDWIDTH=500000,AUDIO="a"\nvideo/index.m3u8\n', {"video": "m4s", "audio": "m4s"}, lambda name, index: name == "audio" and 4 <= index < 12)
deployment.wait_for_saves("final", 8)
exit_code, _, error_text = deployment.run_watch("final", "--segments", "10", "--output", "recording.mp4")
audio_frames = list_frame_hashes("recording.mp4", stream="0:a:0")[0]
report_result(exit_code != 0 or not audio_frames, f"watch exits with {exit_code} {error_text.strip()!r} and records {len(audio_frames)} audio frames")
