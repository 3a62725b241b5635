"""Plain web servers that serve the files of encode_media as a regular live stream, without Spillway in the path."""
import http.server
import json
import re
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Callable

WINDOW_LENGTH = 6


@dataclass
class Stream:
    directory: str
    start_time: float
    window_length: int
    # get_state maps the elapsed seconds to the segment count and whether the stream has ended.
    get_state: Callable[[float], tuple[int, bool]]
    # get_tags maps the path of a playlist and the index of a segment to the lines before that segment.
    get_tags: Callable[[str, int], str]


streams: list[Stream] = []
# The ports of the servers that are pathways of Content Steering, in the order of their priority. Without any, a playlist has no pathways.
pathway_ports: list[int] = []


def add_stream(directory: str, get_state: Callable[[float], tuple[int, bool]], window_length: int = WINDOW_LENGTH,
               get_tags: Callable[[str, int], str] = lambda path, index: "") -> str:
    streams.append(Stream(directory, time.time(), window_length, get_state, get_tags))
    return f"http://127.0.0.1:8001/{len(streams) - 1}/master.m3u8"


def count_segments(seconds: float) -> int:
    return 8 + int(max(0, seconds) / 2)


def render_multivariant(text: str, index: str) -> str:
    text = re.sub(r"#EXT-X-STREAM-INF(?!.*RESOLUTION).*\n.*\n", "", text)
    if not pathway_ports:
        return text
    result = f'#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json",PATHWAY-ID="{pathway_ports[0]}"\n'
    for port in pathway_ports:
        pathway = re.sub(r'\b((?:GROUP-ID|AUDIO|SUBTITLES)="[^"]*)', rf"\1-{port}", text[text.index("#EXT-X-MEDIA"):])
        pathway = re.sub(r"\w+/index\.m3u8", rf"http://127.0.0.1:{port}/{index}/\g<0>", pathway)
        result += re.sub(r"#EXT-X-STREAM-INF.*", rf'\g<0>,PATHWAY-ID="{port}"', pathway)
    return result


def render_media_playlist(stream: Stream, path: str) -> str:
    text, (count, has_ended) = Path(stream.directory, path).read_text(), stream.get_state(time.time() - stream.start_time)
    first_index = max(0, count - stream.window_length)
    segments = [stream.get_tags(path, index) + lines for index, lines in enumerate(re.findall(r"#EXTINF.*\n.*\n", text)[:count])]
    period = "".join(segments[:first_index]).count("#EXT-X-DISCONTINUITY")
    return "".join([f"#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first_index}\n#EXT-X-DISCONTINUITY-SEQUENCE:{period}\n",
                    *re.findall(r"#EXT-X-MAP.*\n", text), *segments[first_index:], "#EXT-X-ENDLIST\n" * has_ended])


class PlainHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        _, index, path = self.path.partition("?")[0].split("/", 2)
        stream = streams[int(index)]
        if path == "steering.json":
            body = json.dumps({"VERSION": 1, "TTL": 2, "PATHWAY-PRIORITY": list(map(str, pathway_ports))}).encode()
        elif path == "master.m3u8":
            body = render_multivariant(Path(stream.directory, path).read_text(), index).encode()
        elif path.endswith(".m3u8"):
            body = render_media_playlist(stream, path).encode()
        else:
            body = Path(stream.directory, path).read_bytes()
        self.send_response(200)
        content_type = {".m3u8": "application/vnd.apple.mpegurl", ".ts": "video/mp2t", ".vtt": "text/vtt", ".json": "application/json"}.get(Path(path).suffix, "video/mp4")
        for name, value in {"Content-Type": content_type, "Content-Length": str(len(body)), "Access-Control-Allow-Origin": "*", "Cache-Control": "no-store"}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_) -> None:
        pass


class PlainServer(http.server.ThreadingHTTPServer):
    """Serves all streams. The URLs of add_stream name the default port."""

    def __init__(self, port: int = 8001) -> None:
        super().__init__(("127.0.0.1", port), PlainHandler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address) -> None:
        if not isinstance(sys.exc_info()[1], ConnectionError):  # Players abort requests.
            super().handle_error(request, client_address)

    def close_listener(self) -> None:
        self.shutdown()
        self.server_close()


def start_pathways() -> PlainServer:
    """Starts a server for the multivariant playlist and the steering manifest, and two pathways. Returns the preferred pathway."""
    PlainServer()
    pathway_ports.extend((8002, 8003))
    return [PlainServer(port) for port in pathway_ports][0]
