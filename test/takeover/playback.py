"""Runs stock players at their default settings, and identifies each picture that they show."""

import dataclasses
import http.server
import itertools
import json
import mmap
import os
import re
import subprocess
import threading
import time
import zlib
from pathlib import Path
from typing import IO, NamedTuple

BROWSER_PLAYERS = ["hls.js", "shaka", "video.js", "chromium", "dash.js"]
HLS_PLAYERS = ["hls.js", "shaka", "video.js", "chromium", "vlc", "mpv", "ffmpeg", "gstreamer"]
DASH_PLAYERS = ["dash.js", "shaka", "ffmpeg", "vlc"]
PLAYER_COMMANDS = {
    "vlc": "vlc --ignore-config --intf=dummy --play-and-exit --aout=dummy --vout=yuv --yuv-file=/dev/stdout --verbose=1 URL".split(),
    "mpv": "mpv --no-config --ytdl=no --quiet --vo=null --ao=null --vf=lavfi=[showinfo] --msg-level=ffmpeg=v URL".split(),
    "ffmpeg": "ffmpeg -nostdin -nostats -hide_banner -re -i URL -vf showinfo -f null -".split(),
    "gstreamer": ["gst-launch-1.0", "--quiet", "playbin3", "uri=URL", "audio-sink=fakesink sync=true",
                  "video-sink=videoconvert ! video/x-raw,format=I420 ! fdsink fd=1 sync=true"],
}
# Kodi draws on a screen of four times the picture's size, which the bar codes are read from.
KODI_SCREEN_WIDTH, KODI_SCREEN_HEIGHT = 640, 384
LUMA_LENGTH = 160 * 96
FRAME_LENGTH = LUMA_LENGTH * 3 // 2
UNPRIVILEGED_USER = 65534
DAMAGED_INDEX = -1

# Maps the checksum of each encoded picture to its index.
frame_indexes: dict[int, int] = {}


def compute_checksum(picture: bytes) -> int:
    return zlib.adler32(picture[:LUMA_LENGTH], 0)


class Frame(NamedTuple):
    time: float
    number: int
    language: str = ""


@dataclasses.dataclass
class Playback:
    player: str
    url: str
    frames: list[Frame] = dataclasses.field(default_factory=list)
    messages: list[str] = dataclasses.field(default_factory=list)

    def start_process(self) -> None:
        reader, writer = os.pipe()
        os.fchmod(writer, 0o666)
        process = subprocess.Popen([word.replace("URL", self.url) for word in PLAYER_COMMANDS[self.player]], stdin=subprocess.DEVNULL,
                                   stdout=writer, stderr=subprocess.PIPE, user=UNPRIVILEGED_USER if self.player == "vlc" else None)
        read_output = self.read_pictures if self.player in ("vlc", "gstreamer") else self.read_messages
        for function, stream in (self.read_messages, process.stderr), (read_output, open(reader, "rb")):
            threading.Thread(target=function, args=(stream,), daemon=True).start()

    def start_kodi(self) -> None:
        subprocess.Popen(f"Xvfb :77 -nolock -nolisten unix -screen 0 {KODI_SCREEN_WIDTH}x{KODI_SCREEN_HEIGHT}x24 -fbdir /dev/shm".split(), stderr=subprocess.DEVNULL)
        environment = os.environ | {"DISPLAY": ":77", "HOME": os.getcwd(), "XDG_RUNTIME_DIR": "/dev/shm"}
        subprocess.Popen("pulseaudio -n --exit-idle-time=-1 -L module-null-sink -L module-native-protocol-unix".split(), env=environment, stderr=subprocess.DEVNULL)
        time.sleep(2)
        subprocess.Popen(["kodi", "--standalone", "--fullscreen", self.url], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        threading.Thread(target=self.read_screen, daemon=True).start()

    def read_screen(self) -> None:
        """Records the pictures whose two bar codes agree. It cannot see damage between them."""
        with open("/dev/shm/Xvfb_screen0", "rb") as screen_file:
            screen = mmap.mmap(screen_file.fileno(), 0, access=mmap.ACCESS_READ)
        while True:
            top, bottom = (sum((screen[-4 * (KODI_SCREEN_WIDTH * row - 64 * bit - 32)] > 128) << bit for bit in range(10)) for row in (KODI_SCREEN_HEIGHT - 32, 32))
            if top ^ bottom == 1023:
                self.frames.append(Frame(time.time(), top))
            time.sleep(0.02)

    def read_messages(self, stream: IO[bytes]) -> None:
        for line in stream:
            if match := re.search(rb"plane_checksum:\[([0-9A-F]{8})", line):
                self.frames.append(Frame(time.time(), frame_indexes.get(int(match[1], 16), DAMAGED_INDEX)))
            elif b"showinfo" not in line and b"color_range" not in line:
                self.messages.append(f"{time.time():.3f} {line.decode(errors='replace').strip()}")

    def read_pictures(self, stream: IO[bytes]) -> None:
        while True:
            if self.player != "vlc" or not stream.readline().startswith(b"YUV4MPEG"):
                checksum = compute_checksum(stream.read(FRAME_LENGTH))
                self.frames.append(Frame(time.time(), frame_indexes.get(checksum, DAMAGED_INDEX)))

    def describe_outcome(self, fault_time: float, end_time: float) -> str:
        """Returns the longest freeze in seconds, and each other defect after fault_time."""
        changes = [next(group) for _, group in itertools.groupby(self.frames, key=lambda frame: frame.number)]
        earlier = [frame for frame in changes if fault_time - 2 < frame.time <= fault_time]
        if not earlier:
            return "not-playing"
        frames = earlier[-1:] + [frame for frame in changes if fault_time < frame.time <= end_time]
        if sum(frame.time > end_time - 5 for frame in frames) < 5:
            return f"stopped@{frames[-1].time - fault_time:.0f}"
        # A busy page misses the callbacks of single frames.
        max_step = 3 if self.player in [*BROWSER_PLAYERS, "kodi"] else 1
        intact = [frame.number for frame in frames if frame.number != DAMAGED_INDEX]
        defects = {
            "lost": sum(second - first - 1 for first, second in itertools.pairwise(intact) if second - first > max_step),
            "failed-starts": sum(message.endswith(" failed start") for message in self.messages),
            "damaged": len(frames) - len(intact),
            "other-language": sum(frame.language != frames[0].language for frame in frames),
        }
        freeze = max(second - first for first, second in itertools.pairwise([frame.time for frame in frames] + [end_time]))
        return f"{freeze:.1f}" + "".join(f",{name}={count}" for name, count in defects.items() if count)


def start_browser(playbacks: dict[str, Playback], module_directory: Path, key_path: str) -> None:
    """Plays those of playbacks that are in BROWSER_PLAYERS. The browser trusts the private key at key_path."""

    class PageHandler(http.server.SimpleHTTPRequestHandler):
        def translate_path(self, path: str) -> str:
            return str(Path(__file__).with_name("player.html") if "player.html" in path else module_directory / path[1:])

        def send_text(self, text: str) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(text.encode())

        def do_GET(self) -> None:
            if self.path.startswith("/url/"):
                self.send_text(playbacks[self.path.removeprefix("/url/")].url)
            else:
                super().do_GET()

        def do_POST(self) -> None:
            report = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            playbacks[self.path[1:]].frames += [Frame(*values) for values in report["frames"]]
            playbacks[self.path[1:]].messages += report["messages"]
            self.send_text("")

        def log_message(self, format: str, *arguments: object) -> None:
            pass

    threading.Thread(target=http.server.ThreadingHTTPServer(("", 8000), PageHandler).serve_forever, daemon=True).start()
    key_digest = subprocess.check_output(f"openssl pkey -in {key_path} -pubout -outform der | openssl sha256 -binary | base64", shell=True, text=True)
    subprocess.Popen(["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--user-data-dir=/dev/shm/chromium",
                      "--autoplay-policy=no-user-gesture-required", "--remote-debugging-port=0", "--ignore-certificate-errors-spki-list=" + key_digest.strip(),
                      "http://127.0.0.1:8000/player.html?" + ",".join(name for name in playbacks if name in BROWSER_PLAYERS)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
