#!/usr/bin/env python3
"""The cues of `watch --subtitles-output` must match the recorded picture after --replay-for has returned to live.

ffmpeg closes a hole of over 10 s in MPEG-TS timestamps. The recorder does so for the cues only at a discontinuity.
The script compares each cue with the frame that ffmpeg decodes at its time. --control omits --replay-for.
"""
import re
import subprocess

from browser_harness import FRAME_RATE, IS_CONTROL, Deployment, Encoder, encode_media, report_result

deployment = Deployment()
Encoder(deployment, encode_media("media", 100, languages=("en", "es"), subtitles=("en",))).start_push(history_count=25)
deployment.wait_for_sequence(26)
deployment.run_command("watch", "final", "--from", "44s", *([] if IS_CONTROL else ["--replay-for", "6s"]), "--segments", "8",
                       "--subtitles", "en", "--subtitles-output", "goal.vtt", "--output", "goal.ts")
pixels = subprocess.run(f"ffmpeg -v error -i goal.ts -map 0:v -vf scale=20:1:flags=neighbor -pix_fmt gray -vsync cfr -r {FRAME_RATE} -f rawvideo -".split(),
                        capture_output=True, check=True).stdout
picture_seconds = [(sum((pixels[offset + bit] > 128) << bit for bit in range(20)) - 1) // FRAME_RATE for offset in range(0, len(pixels), 20)]
cues = [(int(minutes) * 60 + float(seconds), int(text)) for minutes, seconds, text in re.findall(r"(\d+):([\d.]+) -->.*\nen (\d+)", open("goal.vtt").read())]
assert len(cues) >= 14, f"goal.vtt must have at least 14 cues, got {len(cues)}"
# Each run of segments ends with the cue of the next second.
misplaced = [(start, second) for start, second in cues if second in picture_seconds and picture_seconds[int((start + 0.5) * FRAME_RATE):][:1] != [second]]
report_result(bool(misplaced), f"the recording lasts {len(picture_seconds) / FRAME_RATE} s; these (cue time, content second) differ from its picture: {misplaced}")
