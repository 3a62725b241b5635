"""Shows which known issues of stock players occur behind a plain web server too, with a regular stream and without Spillway in the path.

Run it as root from a checkout: python3 test/cases/testdata/browser/plain_server_limits.py
"""
import http.server
import json
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Callable

from browser_harness import Browser, Deployment, encode_media
from stock_pages import open_stock_page

WINDOW_LENGTH = 6
# Each element has the media directory, the start time, the window length, and a function from the elapsed seconds to the segment count and whether the stream has ended.
streams: list[tuple[str, float, int, Callable[[float], tuple[int, bool]]]] = []


class PlainHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        _, index, path = self.path.split("/", 2)
        directory, start_time, window_length, get_state = streams[int(index)]
        body = Path(directory, path).read_bytes()
        if path == "master.m3u8":
            body = re.sub(rb"#EXT-X-STREAM-INF(?!.*RESOLUTION).*\n.*\n", b"", body)
        elif path.endswith(".m3u8"):
            count, has_ended = get_state(time.time() - start_time)
            first_index = max(0, count - window_length)
            body = b"".join([b"#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n" % first_index, *re.findall(rb"#EXT-X-MAP.*\n", body),
                             *re.findall(rb"#EXTINF.*\n.*\n", body)[first_index:count], b"#EXT-X-ENDLIST\n" * has_ended])
        self.send_response(200)
        content_type = {".m3u8": "application/vnd.apple.mpegurl", ".ts": "video/mp2t"}.get(Path(path).suffix, "video/mp4")
        for name, value in {"Content-Type": content_type, "Content-Length": str(len(body)), "Access-Control-Allow-Origin": "*", "Cache-Control": "no-store"}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_) -> None:
        pass


def add_stream(directory: str, get_state: Callable[[float], tuple[int, bool]], window_length: int = WINDOW_LENGTH) -> str:
    streams.append((directory, time.time(), window_length, get_state))
    return f"http://127.0.0.1:8001/{len(streams) - 1}/master.m3u8"


def count_segments(seconds: float) -> int:
    return 8 + int(max(0, seconds) / 2)


deployment = Deployment(edge_counts=(1,))
browser = Browser(deployment)
encode_media("fmp4", 70, bitrates=("100k",), languages=("en",))
encode_media("mpegts", 70, container="mpegts", bitrates=("100k",))
subprocess.run(["gst-inspect-1.0", "playbin"], check=True, capture_output=True)
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8001), PlainHandler).serve_forever, daemon=True).start()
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
