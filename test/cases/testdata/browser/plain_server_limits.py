"""Shows which known issues of stock players occur behind a plain web server too, with a regular stream and without Spillway in the path.

Run it as root from a checkout: python3 test/cases/testdata/browser/plain_server_limits.py
"""
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from browser_harness import Browser, Deployment, encode_media
from plain_server import PlainServer, add_stream, count_segments
from stock_pages import open_stock_page

deployment = Deployment(edge_counts=(1,))
browser = Browser(deployment)
encode_media("fmp4", 70, bitrates=("100k",), languages=("en",))
encode_media("mpegts", 70, container="mpegts", bitrates=("100k",))
subprocess.run(["gst-inspect-1.0", "playbin"], check=True, capture_output=True)
PlainServer()
playbin = deployment.start_process("playbin", [sys.executable, os.environ["BROWSER_CHECKOUT"] + "/test/cases/testdata/regressions/lib/players.py", "playbin", "25",
                                               add_stream("fmp4", lambda seconds: (count_segments(seconds), False)), "playbin.json"])
# After 11 segments, the audio ends 16 ms after the video.
stopped = open_stock_page(browser, "hls.js", add_stream("fmp4", lambda seconds: (min(11, count_segments(seconds)), False)))
ended = open_stock_page(browser, "video.js", add_stream("fmp4", lambda seconds: (min(11, count_segments(seconds)), seconds > 16)))
paused = open_stock_page(browser, "native", add_stream("mpegts", lambda seconds: (count_segments(seconds), False), window_length=100))
joining = open_stock_page(browser, "native", add_stream("mpegts", lambda seconds: (count_segments(seconds - 14), False)))
joining.run_action("video.autoplay = false; video.preload = 'auto'; video.onloadedmetadata = () => setTimeout(() => video.play(), 1500); video.load()")
paused.wait_for_picture(1)
paused.run_action("video.pause(); setTimeout(() => video.play(), 16000)")
time.sleep(28)
playbin.wait()
print("hls.js, while the playlist does not grow, steps:", [step[1:] for step in stopped.list_picture_steps()])
print("video.js, after a late EXT-X-ENDLIST, has ended:", ended.evaluate_expression("document.querySelector('video').ended"))
print("Chromium, after a pause of 16 s in a playlist that keeps all segments, steps:", [step[1:] for step in paused.list_picture_steps()])
print("Chromium, after a join while the playlist does not grow, errors:", [event["detail"] for event in joining.list_events("error")])
print("playbin, with fMP4, starts after ms:", json.loads(Path("playbin.json").read_text())["start_ms"])
