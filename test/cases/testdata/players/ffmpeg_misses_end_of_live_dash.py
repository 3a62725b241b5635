#!/usr/bin/env python3
"""ffmpeg records a live stream over DASH until the encoder ends it with a short segment. It must write each frame once, and exit.
--control records over HLS. --plain-server records ffmpeg's own DASH output from a plain web server."""
from players_harness import *

deployment = Deployment(edge_counts=(1,))
media = encode_media("media", 24.6, videos=((160, 90, "60k"),))
if "--plain-server" in sys.argv:
    os.makedirs("site")
    deployment.start_process("server", [sys.executable, "-m", "http.server", "--bind", "127.0.0.1", "--directory", "site", "8000"])
    wait_for_end = deployment.start_process("encoder", ["ffmpeg", "-re", "-i", f"{media}/master.m3u8", "-c", "copy", "-f", "dash", "-seg_duration", "2", "site/index.mpd"]).wait
    wait_until(lambda: os.path.exists("site/chunk-stream0-00005.m4s"), 30, "five segments exist")
    url = "http://127.0.0.1:8000/index.mpd"
else:
    deployment.start_ingest("--end-delay", "1s")
    wait_for_end = Encoder(deployment, media).start_push(history_count=5, has_end=True).thread.join
    deployment.wait_for_sequence(5)
    url = deployment.get_join_url() if IS_CONTROL else deployment.get_dash_url()
recorder = deployment.start_process("recorder", ["ffmpeg", "-i", url, "-map", "0:v:0", "-map", "0:a:0", "-c", "copy", "-flush_packets", "1", "recording.ts"])
wait_for_end()
time.sleep(15)
has_exited = recorder.poll() is not None
pixels = subprocess.run("ffmpeg -v quiet -i recording.ts -vsync passthrough -vf scale=20:1:flags=neighbor -pix_fmt gray -f rawvideo -".split(), capture_output=True, check=True).stdout
frames = [sum(2 ** bit for bit in range(20) if pixels[offset + bit] > 127) for offset in range(0, len(pixels), 20)]
repeat_count = len(frames) - len(set(frames))
report_result(repeat_count > 0 or not has_exited, f"frames {frames[0]} to {max(frames)} with {repeat_count} repeats; 15 s after the end, has_exited is {has_exited}")
