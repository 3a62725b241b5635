#!/usr/bin/env python3
"""After a move to another edge, video.js must not select a rendition that it cannot decode.

The ladder has H.264 below HEVC, in MPEG-TS. The player's edge drains. --control has H.264 only.
"""
from hls_harness import *

deployment = Deployment(needs_players=True)
deployment.start_ingest()
arguments = [] if IS_CONTROL else ["-c:v:1", "libx265", "-forced-idr", "1", "-x265-params", "log-level=none:open-gop=0:bframes=0"]
Encoder(deployment, encode_media("media", 100, "mpegts", videos=((160, 90, "100k"), (320, 180, "300k")), arguments=arguments)).start_push(history_count=4)
deployment.wait_for_sequence(7)
browser = Browser(deployment)
player = Player(browser, "video.js")
# video.js takes its bandwidth from this estimate, which Chromium lacks in a namespace with only a loopback device.
player.evaluate_expression('Object.defineProperty(navigator.connection, "downlink", { value: 10 }); 0')
# Without a style sheet the element has the size of the current rendition, above which video.js does not climb.
player.evaluate_expression('video.style = "width: 640px; height: 360px"')
player.start_playback(deployment.get_join_url(query="start=edge"))
wait_until(player.list_playing_samples, 30, "playback starts")
# The playlist names no initial pathway, so each player must start on the first.
for started in [player] + [Player(browser, name).start_playback(deployment.get_join_url(query="start=edge")) for name in ("hls.js", "shaka")]:
    wait_until(started.list_playing_samples, 30, f"{started.name} starts")
    urls = [request["url"] for request in started.list_requests() if re.search(r"/\d/(live.m3u8|\d+\.ts)", request["url"])]
    if len({url.split("/")[2] for url in urls if ".ts" in url}) != 1:
        report_result(True, f"{started.name} has started on several edges: {urls}")
deployment.start_process("drain", ["./spillway", "drain", deployment.find_edge_name(player.get_segment_url())])
time.sleep(25)
print("rendition of each segment:", "".join(match[1] for request in player.list_requests() if (match := re.search(r"/(\d)/\d+\.ts", request["url"]))))
samples = player.list_samples()
frame_count = samples[-1]["frame_count"] - samples[-15]["frame_count"]
report_result(frame_count == 0, f"video.js has decoded {frame_count} frames in the last 3 s; freezes: {player.list_freezes()}")
