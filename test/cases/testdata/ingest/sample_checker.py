"""A proxy that records an encoder's uploads, a live viewer, and a comparison of the sent samples with the replay."""
import collections, http.server, posixpath, shlex, threading
from ingest_harness import *

Packet = collections.namedtuple("Packet", "kind stream time decode_time duration digest position")


class RecordingProxy:
    """Forwards requests as they arrive. uploads has (path, body, status code) for each channel. hooks maps a channel to a function of the path, which returns True to drop the upload.
    Without a publisher, it is an HLS origin that serves the newest upload of each path."""

    def __init__(self, publisher=None):
        self.uploads, self.hooks, self.files, self.get_hook = collections.defaultdict(list), {}, {}, lambda path: None
        self.upload_hook, proxy = lambda path, body: None, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def read_chunks(self):
                if self.headers.get("Transfer-Encoding") != "chunked":
                    yield self.rfile.read(int(self.headers.get("Content-Length", 0)))
                    return
                while length := int(self.rfile.readline(), 16):
                    yield self.rfile.read(length + 2)[:-2]
                self.rfile.readline()

            def do_PUT(self):
                _, _, channel, path = urllib.parse.unquote(self.path.split("?")[0]).split("/", 3)
                record = [path, bytearray(), 0, time.monotonic()]
                if self.command != "DELETE":
                    proxy.uploads[channel].append(record)

                def record_chunks():
                    for chunk in self.read_chunks():
                        record[1] += chunk
                        yield chunk
                try:
                    body = record_chunks() if "Streams(" in path else b"".join(record_chunks())
                    record[3] = time.monotonic()
                    proxy.upload_hook(path, body)
                    if self.command != "DELETE" and channel in proxy.hooks and proxy.hooks[channel](path):
                        raise OSError("dropped")
                    if publisher:
                        connection = http.client.HTTPConnection("127.0.0.1", publisher.port, timeout=60)
                        connection.request(self.command, self.path, body, {"Authorization": "Bearer " + publisher.token, "User-Agent": self.headers.get("User-Agent", "")})
                        response = connection.getresponse()
                        record[2] = response.status
                        if response.status != 200:
                            print(f"{channel}/{path}: status {response.status}: {response.read()[:200]}")
                        connection.close()
                    else:
                        record[2], proxy.files[self.path] = 200, body
                    self.send_response(record[2])
                    self.send_header("Content-Length", "0")
                    self.end_headers()
                except (OSError, ValueError, http.client.HTTPException):
                    self.close_connection = True

            do_POST = do_DELETE = do_PUT

            def do_GET(self):
                path = posixpath.normpath(self.path.split("?")[0])
                body = proxy.get_hook(path)
                body = proxy.files.get(path) if body is None else body
                self.send_response(200 if body else 404)
                self.send_header("Content-Length", str(len(body or b"")))
                self.end_headers()
                self.wfile.write(body or b"")

        http.server.ThreadingHTTPServer.request_queue_size = 1024
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        self.port = server.server_address[1]
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def get_url(self, channel):
        return f"http://127.0.0.1:{self.port}/ingest/{channel}"

    def list_sent_tracks(self, channel):
        """Returns (name, bytes) for each track of each run. The bytes are its initialization section and its accepted segments."""
        tracks, generations, seen = {}, collections.Counter(), set()
        for path, body, status_code, _ in self.uploads[channel]:
            body = bytes(body)
            if "Streams(" in path:
                generations[path] += 1
                tracks[f"{path}#{generations[path]}"] = [body]
            elif status_code == 200 and not path.endswith((".m3u8", ".mpd")):
                is_init = body[4:8] == b"ftyp" and b"moof" not in body[:4096]
                stream = re.search(r"stream\d+", path)
                name = posixpath.dirname(path) + "/" + (stream.group() if stream else "") + (re.sub(r"\d+\.vtt", ".vtt", posixpath.basename(path)) if path.endswith(".vtt") else "")
                if not is_init and (path, generations[name]) in seen:
                    generations[name] += 1
                seen.add((path, generations[name]))
                parts = tracks.setdefault(f"{name}#{generations[name]}", [b""])
                if is_init:
                    parts[0] = body
                    tracks.setdefault("init " + name, [b""])[0] = body
                else:
                    parts[0] = parts[0] or tracks.get("init " + name, [b""])[0]
                    parts.append(body)
        return [(name, b"".join(parts)) for name, parts in tracks.items() if not name.startswith("init ")]


def list_packets(data):
    with tempfile.NamedTemporaryFile(dir=".") as file:
        file.write(data)
        file.flush()
        output = subprocess.run(["ffprobe", "-v", "quiet", "-show_data_hash", "crc32", "-show_entries", "packet=codec_type,stream_index,pts_time,dts_time,duration_time,pos,data_hash", "-of", "json", file.name], capture_output=True, text=True).stdout
    packets, position = [], 0
    for packet in json.loads(output or "{}").get("packets", []):
        position = int(packet.get("pos", position))
        packets.append(Packet(packet["codec_type"], packet["stream_index"], float(packet.get("pts_time", "nan")), float(packet.get("dts_time", "nan")), float(packet.get("duration_time", 0)), packet["data_hash"], position))
    return packets


def decode_media(data):
    """Returns the MD5 of each picture, and the decoder's errors."""
    with tempfile.NamedTemporaryFile(dir=".") as file:
        file.write(data)
        file.flush()
        result = subprocess.run([*FFMPEG, "-threads", "1", "-i", file.name, "-map", "0:v:0?", "-map", "0:a?", "-vsync", "passthrough", "-autoscale", "0", "-f", "framemd5", "-"], capture_output=True, text=True)
    has_video = "#media_type 0: video" in result.stdout
    return [line.split(",")[5].strip() for line in result.stdout.splitlines() if has_video and line.startswith("0,")], [re.sub(r" @ 0x\w+", "", line) for line in result.stderr.splitlines()]


def is_filler(segment):
    return "#EXT-X-SPILLWAY-FILLER" in segment.tags or "v=filler" in segment.uri


def describe_timeline(segments):
    return " ".join("| " * segment.is_discontinuity + "gap:" * segment.is_gap + "filler:" * is_filler(segment) + f"{segment.duration:.4g}" for segment in segments)


def list_streams(channel):
    return [int(stream) if stream.isdigit() else "/" + stream + "/" for stream in dict.fromkeys(re.findall(r"/([^/]+)/live\.m3u8", fetch_multivariant(channel)))]


def split_periods(segments):
    """Returns the runs of segments without a discontinuity or a change of the initialization section."""
    periods, begins_period = [], True
    for segment in segments:
        begins_period = begins_period or segment.is_discontinuity
        if segment.body:
            if begins_period or segment.init_section != periods[-1][-1].init_section:
                periods.append([])
            periods[-1].append(segment)
            begins_period = False
    return periods


def join_segments(segments):
    return segments[0].init_section + b"".join(segment.body for segment in segments)


def parse_cues(body):
    """Returns (text, start, end) with the timestamp map of each file applied."""
    def parse_time(text):
        return sum(float(part) * 60 ** index for index, part in enumerate(reversed(text.split(":"))))
    cues = []
    for file in body.decode(errors="replace").split("WEBVTT")[1:]:
        ticks, local = re.search(r"MPEGTS:(\d+)", file), re.search(r"LOCAL:([\d:.]+)", file)
        offset = int(ticks.group(1)) / 90000 - parse_time(local.group(1)) if ticks else 0
        cues += [(text, round(parse_time(start) + offset, 3), round(parse_time(end) + offset, 3)) for start, end, text in re.findall(r"([\d:.]+) --> ([\d:.]+).*\n(.*)", file)]
    return list(dict.fromkeys(cues))


def format_ranges(indexes):
    ranges = []
    for index in indexes:
        if ranges and ranges[-1][1] == index - 1:
            ranges[-1][1] = index
        else:
            ranges.append([index, index])
    return ",".join(f"{first}-{last}" for first, last in ranges[:8])


def compare_replay(channel, sent_tracks):
    """Returns the lines of a report. Those that begin with "!" are differences."""
    try:
        streams = list_streams(channel)
        replays = {stream: download_replay(channel, stream) for stream in streams}
    except SetupError as error:
        return [f"! no replay: {error}"]
    lines, received, pictures, cues = [], collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    for stream, replay in replays.items():
        lines.append(f"  {stream}: {describe_timeline(replay)}")
        for period in split_periods(replay):
            data = join_segments(period)
            if data.startswith(b"WEBVTT"):
                for text, start, _ in parse_cues(data):
                    cues[text].append(start)
                continue
            previous = {}
            for packet in list_packets(data):
                received[packet.digest].append(packet)
                last, previous[packet.stream] = previous.get(packet.stream), packet
                step = packet.decode_time - last.decode_time if last else 0
                if last and packet.kind in ("audio", "video") and (step <= 0.002 or step > (max(last.duration, packet.duration) or 0.06) * 1.6 + 0.002 or step > 0.15):
                    lines.append(f"! {stream}: {packet.kind} decode time steps by {step:.4f} at {last.decode_time:.3f}")
            digests, errors = decode_media(data)
            pictures.update(digests)
            if errors:
                lines.append(f"! {stream}: {len(errors)} decoder errors: {list(dict.fromkeys(errors))[:3]}")
    sent_pictures = set()
    for name, data in sent_tracks:
        if data.startswith(b"WEBVTT"):
            sent = parse_cues(data)
            missing = [text for text, _, _ in sent if text not in cues]
            lines.append(f"{'!' if missing else ' '} {name}: {len(sent)} cues, missing {missing}, offsets {dict(collections.Counter(round(time - start, 2) for text, start, _ in sent for time in set(cues[text])))}")
            continue
        packets = list_packets(data)
        for stream in sorted({packet.stream for packet in packets}):
            own = [packet for packet in packets if packet.stream == stream]
            missing = [index for index, packet in enumerate(own) if packet.digest not in received]
            offsets = collections.Counter(offset for packet in own for offset in {round(other.time - packet.time, 2) for other in received.get(packet.digest, [])})
            offsets = {offset: count for offset, count in offsets.most_common(4) if count > 2}
            lines.append(f"{'!' if missing else ' '} {name} {own[0].kind}: {len(own)} packets from {own[0].time:.3f}, {len(missing)} missing {format_ranges(missing)} offsets {offsets}")
        if any(packet.kind == "video" for packet in packets):
            digests, _ = decode_media(data)
            sent_pictures.update(digests)
            if wrong := [index for index, digest in enumerate(digests) if digest not in pictures]:
                lines.append(f"! {name}: {len(wrong)} of {len(digests)} pictures are absent or differ {format_ranges(wrong)}")
    if foreign_count := sum(count for digest, count in pictures.items() if digest not in sent_pictures):
        lines.append(f"! {foreign_count} pictures of the replay are not the encoder's")
    return lines


def format_source(seed, size="160x90", video_filter="", is_live=True):
    """Returns two inputs of ffmpeg, in which every frame differs from those of another seed."""
    pacing = "-re" if is_live else ""
    return (f"{pacing} -f lavfi -i 'testsrc2=size={size}:rate=25,hue=h={seed * 37},noise=alls=6:allf=t:all_seed={seed}{video_filter}' "
            f"{pacing} -f lavfi -i anoisesrc=sample_rate=48000:seed={seed}")


def start_encoder(arguments):
    return start_ffmpeg(*shlex.split(arguments))


def run_encoder(arguments):
    if start_encoder(arguments).wait() != 0:
        raise SetupError("ffmpeg has failed: " + read_file("ffmpeg.log").decode()[-500:])


def wait_for_end(publisher, channel):
    wait_until(lambda: publisher.get_status(channel).get("ended"), 60, "the stream does not end")
    time.sleep(1)


def list_replay_packets(replay):
    return [packet for period in split_periods(replay) for packet in list_packets(join_segments(period))]


def count_absent(expected, received):
    received = set(received)
    return sum(element not in received for element in expected)


H264 = "-c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -b:v 100k"
SEPARATE_AUDIO = "v:0,agroup:a a:0,agroup:a"


def describe_status(publisher):
    status = publisher.get_status("final")
    status["sessions"] = [session["name"] for session in status.get("sessions", [])]
    return str({name: value for name, value in status.items() if value})
