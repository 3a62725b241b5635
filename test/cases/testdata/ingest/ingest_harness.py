"""Deployment, encoder and HLS viewer for the ingest scripts. Run a script as root from the root of a checkout."""
import dataclasses, gzip, http.client, json, os, re, shutil, signal, ssl, subprocess, sys, tempfile, time, traceback, urllib.parse

INGEST_PORT = 26080
STEERING_ADDRESS = "127.0.0.1:26301"
IS_CONTROL = "--control" in sys.argv
CONFIGURATION = """origins:
  - {name: origin-1, address: '127.0.0.1:26101', data_directory: data/origin-1}
  - {name: origin-2, address: '127.0.0.1:26102', data_directory: data/origin-2}
  - {name: origin-3, address: '127.0.0.1:26103', data_directory: data/origin-3}
regions:
  - name: main
    shields: [{name: shield-1, address: '127.0.0.1:26201'}]
    steering: [{name: steering-1, address: '127.0.0.1:26311', viewer_address: '127.0.0.1:26301'}]
    edges:
      - {name: edge-1, address: '127.0.0.1:26411', viewer_address: '127.0.0.1:26401', capacity: 1Gbps, max_viewers: 1000}
"""
FFMPEG = ["ffmpeg", "-nostdin", "-hide_banner", "-loglevel", "error", "-y"]


class SetupError(Exception):
    """The scenario did not reach the state that it tests."""


def run_case(check, needs_shaka=False, timeout=175):
    """Builds spillway, and calls check in new namespaces. check returns a list of violations."""
    if "INGEST_SCRATCH" in os.environ:
        os.chdir(os.environ["INGEST_SCRATCH"])
        os.environ["PATH"] = os.getcwd() + ":" + os.environ["PATH"]
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            start_cluster()
            violations = check()
        except Exception:
            traceback.print_exc()
            print("SETUP FAILED", flush=True)
            os._exit(2)
        print("FAIL: " + "; ".join(violations) if violations else "PASS", flush=True)
        os._exit(1 if violations else 0)
    scratch = tempfile.mkdtemp(prefix="ingest-")
    exit_status = 2
    try:
        if os.environ.get("SPILLWAY_BINARY"):
            shutil.copy(os.environ["SPILLWAY_BINARY"], scratch + "/spillway")
        else:
            subprocess.run(["go", "build", "-o", scratch + "/spillway", "./cmd/spillway"], check=True)
        if needs_shaka:
            subprocess.run(["npm", "install", "--silent", "--prefer-offline", "--no-audit", "--prefix", scratch, "shaka-packager"], check=True)
            architecture = subprocess.check_output(["node", "-p", "process.arch"], text=True).strip()
            os.symlink(f"{scratch}/node_modules/shaka-packager/bin/packager-linux-{architecture}", scratch + "/packager")
        command = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", "-u", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
        exit_status = subprocess.run(command, env={**os.environ, "INGEST_SCRATCH": scratch}, timeout=timeout).returncode
    except (subprocess.SubprocessError, OSError) as error:
        print("SETUP FAILED:", error)
    finally:
        if os.environ.get("INGEST_KEEP"):
            print("scratch directory:", scratch, file=sys.stderr)
        else:
            shutil.rmtree(scratch, ignore_errors=True)
    sys.exit(exit_status if exit_status in (0, 1) else 2)


def wait_until(predicate, timeout, description=None):
    """Returns whether predicate held within timeout. With a description, a timeout raises SetupError."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            if description:
                raise SetupError(f"{description}: timeout of {timeout} s")
            return False
        time.sleep(0.1)
    return True


def sleep_until(monotonic_time):
    time.sleep(max(0, monotonic_time - time.monotonic()))


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, data):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as file:
        file.write(data.encode() if isinstance(data, str) else data)


def start_cluster():
    write_file("spillway.yaml", CONFIGURATION)
    subprocess.run(["spillway", "init"], check=True, stdout=subprocess.DEVNULL)
    subprocess.Popen(["spillway", "cluster"], stdout=subprocess.DEVNULL, stderr=open("cluster.log", "w"))
    subprocess.run(["spillway", "status", "--wait", "40s"], check=True, stdout=subprocess.DEVNULL)


class Publisher:
    """One `spillway publish --listen` process and its spool."""

    def __init__(self, *flags, port=INGEST_PORT, spool="spool"):
        self.flags, self.port, self.spool, self.log_path = flags, port, spool, spool + ".log"
        self.start_process()

    def start_process(self):
        command = ["spillway", "publish", "--listen", f"127.0.0.1:{self.port}", "--spool", self.spool, *self.flags]
        self.process = subprocess.Popen(command, stderr=open(self.log_path, "a"))
        wait_until(self.is_listening, 15, "the publisher does not listen")

    def is_listening(self):
        try:
            self.token = read_file(self.spool + "/ingest.token").decode().strip()
            return self.send_request("GET", "/status")[0] == 200
        except OSError:
            return False

    def stop_process(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait(20)

    def get_url(self, channel):
        return f"http://127.0.0.1:{self.port}/token/{self.token}/ingest/{channel}"

    def send_request(self, method, path, body=None, headers={}):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=10)
        try:
            connection.request(method, path, body, {"Authorization": "Bearer " + self.token, **headers})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def upload_file(self, channel, path, body):
        status_code, text = self.send_request("PUT", f"/ingest/{channel}/{path}", body.encode() if isinstance(body, str) else body)
        if status_code != 200:
            print(f"PUT {path}: status {status_code}: {text.decode().strip()}")
        return status_code

    def get_status(self, channel=None):
        status = json.loads(self.send_request("GET", "/status")[1])
        if channel is None:
            return status
        return {name: value for name, value in status["channels"].get(channel, {}).items() if not name.endswith("_time")}


def run_ffmpeg(*arguments):
    subprocess.run([*FFMPEG, *map(str, arguments)], check=True)


def start_ffmpeg(*arguments):
    return subprocess.Popen([*FFMPEG, *map(str, arguments)], stderr=open("ffmpeg.log", "a"))


def encode_source(path, duration, *options, size="160x90", frame_rate=25, keyframe_interval=50):
    """Writes H.264 and AAC. options override the defaults."""
    run_ffmpeg("-f", "lavfi", "-i", f"testsrc2=size={size}:rate={frame_rate}", "-f", "lavfi", "-i", "anoisesrc=sample_rate=48000:seed=1", "-t", duration,
               "-c:v", "libx264", "-preset", "ultrafast", "-pix_fmt", "yuv420p", "-g", keyframe_interval, "-sc_threshold", 0, "-c:a", "aac", "-b:a", "32k", *options, path)


def fetch_url(url):
    """Returns the body. It repeats a request that is refused with Retry-After."""
    parts = urllib.parse.urlsplit(url)
    for _ in range(8):
        connection = http.client.HTTPSConnection(parts.netloc, timeout=20, context=ssl.create_default_context(cafile="secrets/ca.crt"))
        connection.request("GET", parts.path + ("?" + parts.query if parts.query else ""))
        response = connection.getresponse()
        body = response.read()
        connection.close()
        if response.status == 200:
            return gzip.decompress(body) if response.getheader("Content-Encoding") == "gzip" else body
        if not response.getheader("Retry-After"):
            break
        time.sleep(0.5)
    raise SetupError(f"GET {parts.path.rsplit('/', 1)[1]}: status {response.status}: {body[:200]}")


@dataclasses.dataclass
class Segment:
    uri: str = ""
    sequence: int = 0
    duration: float = 0
    is_gap: bool = False
    is_discontinuity: bool = False
    init_uri: str = ""
    key_line: str = ""
    program_time: str = ""
    tags: list = dataclasses.field(default_factory=list)
    body: bytes = b""
    init_section: bytes = b""


def get_attribute(line, name):
    match = re.search(rf'[:,]{name}=("[^"]*"|[^,]*)', line)
    return match.group(1).strip('"') if match else ""


def parse_media_playlist(text):
    segments, current = [], Segment()
    for line in text.splitlines():
        name, _, value = line.partition(":")
        if name == "#EXTINF":
            current.duration = float(value.split(",")[0])
        elif name == "#EXT-X-MEDIA-SEQUENCE":
            current.sequence = int(value)
        elif name == "#EXT-X-GAP":
            current.is_gap = True
        elif name == "#EXT-X-DISCONTINUITY":
            current.is_discontinuity = True
        elif name == "#EXT-X-MAP":
            current.init_uri = get_attribute(line, "URI")
        elif name == "#EXT-X-KEY":
            current.key_line = "" if "METHOD=NONE" in line else line
        elif name == "#EXT-X-PROGRAM-DATE-TIME":
            current.program_time = value
        elif line.startswith("#"):
            current.tags.append(line)
        elif line:
            current.uri = line
            segments.append(current)
            current = Segment(sequence=current.sequence + 1, init_uri=current.init_uri, key_line=current.key_line)
    return segments


def load_local_playlist(path):
    """Returns the segments of a playlist on disk, with their bytes."""
    segments = parse_media_playlist(read_file(path).decode())
    for segment in segments:
        segment.body = read_file(os.path.join(os.path.dirname(path), segment.uri))
        segment.init_section = read_file(os.path.join(os.path.dirname(path), segment.init_uri)) if segment.init_uri else b""
        segment.tags = []
    return segments


def segment_source(source_path, directory, *options, extension="ts", segment_duration=2):
    """Cuts source_path into HLS segments without encoding, and returns them."""
    os.makedirs(directory, exist_ok=True)
    container = ["-hls_segment_type", "fmp4"] if extension == "m4s" else []
    run_ffmpeg("-i", source_path, "-c", "copy", *options, "-f", "hls", "-hls_time", segment_duration, "-hls_list_size", 0, *container,
               "-hls_segment_filename", f"{directory}/%d.{extension}", f"{directory}/index.m3u8")
    return load_local_playlist(f"{directory}/index.m3u8")


def format_media_playlist(segments, window_length=5, is_ended=False):
    """Returns the sliding playlist that ends with the last of segments. The first of segments has the sequence number 0."""
    first_index = max(0, len(segments) - window_length)
    lines = ["#EXTM3U", "#EXT-X-VERSION:6", f"#EXT-X-TARGETDURATION:{max(round(segment.duration) for segment in segments)}", f"#EXT-X-MEDIA-SEQUENCE:{first_index}",
             f"#EXT-X-DISCONTINUITY-SEQUENCE:{sum(segment.is_discontinuity for segment in segments[:first_index])}"]
    init_uri = key_line = ""
    for segment in segments[first_index:]:
        if segment.is_discontinuity:
            lines.append("#EXT-X-DISCONTINUITY")
        if segment.init_uri != init_uri:
            lines.append(f'#EXT-X-MAP:URI="{segment.init_uri}"')
        if segment.key_line != key_line:
            lines.append(segment.key_line or "#EXT-X-KEY:METHOD=NONE")
        if segment.program_time:
            lines.append("#EXT-X-PROGRAM-DATE-TIME:" + segment.program_time)
        if segment.is_gap:
            lines.append("#EXT-X-GAP")
        init_uri, key_line = segment.init_uri, segment.key_line
        lines += [*segment.tags, f"#EXTINF:{segment.duration:.6f},", segment.uri]
    return "\n".join(lines + ["#EXT-X-ENDLIST"] * is_ended) + "\n"


def fetch_multivariant(channel):
    token = subprocess.check_output(["spillway", "token", channel, "--protocol", "hls"], text=True).strip()
    return fetch_url(f"https://{STEERING_ADDRESS}/hls/{token}/{channel}/index.m3u8").decode()


def get_playlist_url(channel, stream=0, kind="replay"):
    """Joins. stream is a rendition's index, or a text in a track's EXT-X-MEDIA line."""
    for line in fetch_multivariant(channel).splitlines():
        url = get_attribute(line, "URI") if line.startswith("#EXT-X-MEDIA:") else line
        if url.startswith("https://") and (f"/{stream}/live.m3u8" in url if isinstance(stream, int) else line.startswith("#") and stream in line):
            return url.replace("live.m3u8", kind + ".m3u8")
    raise SetupError(f"the multivariant playlist has no stream {stream!r}")


def download_replay(channel, stream=0):
    """Returns the segments of the replay playlist, with their bytes."""
    playlist_url = get_playlist_url(channel, stream)
    segments, init_sections = parse_media_playlist(fetch_url(playlist_url).decode()), {"": b""}
    for index, segment in enumerate(segments):
        # One ticket is limited to a burst of 24 segments.
        if index % 12 == 11:
            playlist_url = get_playlist_url(channel, stream)
        if not segment.is_gap:
            if segment.init_uri not in init_sections:
                init_sections[segment.init_uri] = fetch_url(urllib.parse.urljoin(playlist_url, segment.init_uri))
            segment.init_section, segment.body = init_sections[segment.init_uri], fetch_url(urllib.parse.urljoin(playlist_url, segment.uri))
    return segments


def format_timeline(segments):
    """Returns each duration, with "gap:" before a gap and "|" for a discontinuity."""
    return " ".join("| " * segment.is_discontinuity + "gap:" * segment.is_gap + f"{segment.duration:g}" for segment in segments)


def list_frame_digests(data, *input_options):
    """Decodes the video in data, and returns the MD5 of each picture."""
    with tempfile.NamedTemporaryFile(dir=".") as file:
        file.write(data)
        file.flush()
        output = subprocess.run([*FFMPEG, "-loglevel", "quiet", *input_options, "-i", file.name, "-map", "0:v:0", "-vsync", "passthrough", "-f", "framemd5", "-"], capture_output=True, text=True).stdout
    return [line.split(",")[-1].strip() for line in output.splitlines() if not line.startswith("#")]


def apply_aes_128(data, key, iv, is_decryption=False):
    command = ["openssl", "enc", "-d" if is_decryption else "-e", "-aes-128-cbc", "-K", key.hex(), "-iv", iv.hex()]
    return subprocess.run(command, input=data, capture_output=True).stdout


def format_multivariant(*variant_paths, audio_paths=(), subtitle_paths=()):
    lines = ["#EXTM3U", "#EXT-X-VERSION:6"]
    lines += [f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio {index}",DEFAULT={"NO" if index else "YES"},URI="{path}"' for index, path in enumerate(audio_paths)]
    lines += [f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="text {index}",LANGUAGE="en",URI="{path}"' for index, path in enumerate(subtitle_paths)]
    groups = ',AUDIO="audio"' * bool(audio_paths) + ',SUBTITLES="text"' * bool(subtitle_paths)
    for index, path in enumerate(variant_paths):
        lines += [f'#EXT-X-STREAM-INF:BANDWIDTH={300000 * (index + 1)},CODECS="avc1.42c00b,mp4a.40.2"{groups}', path]
    return "\n".join(lines) + "\n"


def schedule_track(directory, segments, delay=0, window_length=5, is_ended=True):
    """Returns (seconds, path, body) for a real-time push: each new initialization section, each segment at its end, and then its playlist."""
    uploads, end_time, sent_init_uris = [], delay, {""}
    for index, segment in enumerate(segments):
        end_time += segment.duration
        if segment.init_uri not in sent_init_uris:
            sent_init_uris.add(segment.init_uri)
            uploads.append((end_time, f"{directory}/{segment.init_uri}", segment.init_section))
        if segment.body:
            uploads.append((end_time, f"{directory}/{segment.uri}", segment.body))
        uploads.append((end_time, f"{directory}/index.m3u8", format_media_playlist(segments[:index + 1], window_length, is_ended and index == len(segments) - 1)))
    return uploads


def push_uploads(publisher, channel, uploads):
    """Sends uploads at their times, and returns the number that did not get status 200."""
    start_time, refused_count = time.monotonic(), 0
    for seconds, path, body in sorted(uploads, key=lambda upload: upload[0]):
        sleep_until(start_time + seconds)
        refused_count += publisher.upload_file(channel, path, body) != 200
    return refused_count


def encrypt_segments(segments, key):
    """Returns AES-128 copies whose IV is the sequence number."""
    return [dataclasses.replace(segment, key_line='#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example.com/1"', body=apply_aes_128(segment.body, key, index.to_bytes(16, "big")))
            for index, segment in enumerate(segments)]


def decrypt_segment(segment, key):
    if not segment.key_line:
        return segment.body
    iv = get_attribute(segment.key_line, "IV")
    return apply_aes_128(segment.body, key, bytes.fromhex(iv[2:]) if iv else segment.sequence.to_bytes(16, "big"), True)


def format_cue_time(seconds):
    return f"{int(seconds // 3600):02}:{int(seconds // 60) % 60:02}:{seconds % 60:06.3f}"


def check_saved_duration(events_path: str, channel: str, expected_seconds: float, event_types: tuple[str, ...] = ("acknowledged",)) -> list[str]:
    """Returns a violation unless the publisher's events of event_types reach expected_seconds of media within 40 s."""
    def measure_duration() -> float:
        events = [json.loads(line) for line in read_file(events_path).decode().split("\n")[:-1]]
        return sum(event["duration"] for event in events if event["channel"] == channel and event["type"] in event_types
                   and any(rendition.get("length") and not rendition.get("filler") for rendition in event["renditions"])) / 1e9

    if wait_until(lambda: measure_duration() >= expected_seconds, 40):
        return []
    return [f"channel {channel} has only {measure_duration():g} of {expected_seconds} s"]
