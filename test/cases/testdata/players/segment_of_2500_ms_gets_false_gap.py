#!/usr/bin/env python3
"""A complete segment of 2.5 s among segments of 2 s must cause no gap, and `watch` must record all of the separate audio. The control's segment has 2.6 s."""
from players_harness import *

KEYFRAME_TIMES = f"0,2,4,6,{8.6 if IS_CONTROL else 8.5},10,12,14"


def count_packets(path: str) -> list[int]:
    """Returns the counts of the video and of the audio."""
    result = subprocess.run(f"ffprobe -v error -count_packets -show_entries stream=nb_read_packets -of csv=p=0 {path}".split(), capture_output=True, text=True, check=True)
    return [int(word) for word in result.stdout.split()[-2:]]


deployment = Deployment(edge_counts=(1,))
deployment.start_ingest("--end-delay", "1s")
subprocess.run("ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=30 -f lavfi -i sine=440:sample_rate=48000 -t 16 -pix_fmt yuv420p -c:v libx264 -preset veryfast "
               f"-sc_threshold 0 -force_key_frames {KEYFRAME_TIMES} -c:a aac source.mp4".split(), check=True)
viewer = deployment.start_process("watch", ["./spillway", "watch", "final", "--output", "recording.mp4"])
subprocess.run([*"ffmpeg -nostdin -v error -re -i source.mp4 -c copy -map 0:v -map 0:a -f hls -hls_time 2 -hls_segment_type fmp4 -method PUT -master_pl_name master.m3u8".split(),
                "-var_stream_map", "v:0,agroup:a a:0,agroup:a", deployment.ingest_url + "final/%v/index.m3u8"], check=True)
viewer.wait(30)
segments = fetch_playlist(deployment.join_channel(query="replay=10m").variants[0]["url"]).segments
filler_durations = [segment["duration"] for segment in segments if "filler" in segment["uri"]]
print("durations:", [segment["duration"] for segment in segments], "skips:", re.findall(r"segments \d+ to \d+: \w+", open("watch.log").read()))
print("warnings:", [line for line in open("publisher.log") if "WARN" in line and "wrong token" not in line])
expected_counts, recorded_counts = count_packets("source.mp4"), count_packets("recording.mp4")
report_result(bool(filler_durations) or recorded_counts != expected_counts,
              f"the replay has filler of {filler_durations} s, and watch has recorded {recorded_counts} of {expected_counts} video and audio packets")
