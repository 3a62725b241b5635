#!/usr/bin/env python3
"""The gateway must redirect to overflow=URL only if no edge has room.

The edge is empty. The player asks before the channel's first segment, and the encoder starts 1 s later. --control omits the parameter overflow.
"""
from client_harness import *

deployment = Deployment(edge_count=1)
deployment.start_ingest()
token = deployment.run_command("token", "final", "--protocol", "hls").strip()
query = "" if IS_CONTROL else f"?overflow=https%3A%2F%2F{STEERING_ADDRESS}%2Fhls%2F{token}%2Ffinal%2Findex.m3u8"
url = deployment.start_gateway("final") + query
request_time = time.time()
player = deployment.start_process("ffmpeg", ["ffmpeg", "-v", "warning", "-i", url, "-t", "4", "-c", "copy", "played.ts"])
time.sleep(1)
deployment.start_encoder("final", "-map 0:v -map 1:a -c:v libx264 -preset veryfast -b:v 200k -c:a aac", "v:0,a:0")
exit_code, duration, frame_count = player.wait(40), time.time() - request_time, len(list_frame_hashes("played.ts")[0])
http_errors = re.findall(r"HTTP error .*", open("ffmpeg.log").read())
# On a busy machine the first segment can take longer than the 7 s for which the gateway promises to hold a request.
has_timed_out = duration >= 7 and http_errors == ["HTTP error 503 Service Unavailable"]
report_result(exit_code != 0 and not has_timed_out, f"ffmpeg exited with {exit_code} after {frame_count} frames, with the errors {http_errors}")
