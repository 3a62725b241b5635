"""Deployment, encoder and gateway helpers for the client cases. Run a case as root from the root of a checkout."""
import atexit, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, urllib.error, urllib.request  # noqa: F401 (for the scripts)

IS_CONTROL = "--control" in sys.argv
STEERING_ADDRESS = "127.0.0.1:24351"
INGEST_ADDRESS = "127.0.0.1:24080"


def handle_exception(*exception_info):
    traceback.print_exception(*exception_info)
    print("SET-UP FAILED")
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = handle_exception


def enter_network_namespace(go_programs):
    """Builds the checkout and go_programs (name to source), then executes this script again in a new network namespace."""
    if "CASE_DIRECTORY" in os.environ:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return os.environ["CASE_DIRECTORY"]
    directory = tempfile.mkdtemp(prefix="spillway-case-")
    subprocess.run(["go", "build", "-o", f"{directory}/spillway", "./cmd/spillway"], check=True)
    for name, source in go_programs.items():
        with open(f"{directory}/{name}.go", "w") as source_file:
            source_file.write(source)
        subprocess.run(["go", "build", "-o", f"{directory}/{name}", f"{directory}/{name}.go"], check=True)
    environment = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-u", "-B"] + sys.argv, {**environment, "CASE_DIRECTORY": directory})


def wait_until(predicate, timeout, description):
    deadline = time.time() + timeout
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.05)
    raise TimeoutError(f"{description} did not happen within {timeout} s")


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines(True) if line.startswith("{") and line.endswith("\n")]


class NoRedirect(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_):
        return None


def send_request(url, method="GET", body=None, user_agent="player", timeout=15):
    """Returns the status, the body and the headers."""
    request = urllib.request.Request(url, data=body, method=method, headers={"User-Agent": user_agent})
    try:
        with urllib.request.build_opener(NoRedirect).open(request, timeout=timeout) as response:
            return response.status, response.read(), response.headers
    except urllib.error.HTTPError as error:
        return error.code, error.read(), error.headers


def list_uris(playlist):
    return [line for line in playlist.decode().splitlines() if line and not line.startswith("#")]


def report_result(has_bug, message):
    print(("BUG: " if has_bug else "OK: ") + message)
    sys.exit(1 if has_bug else 0)


class Deployment:
    """One region on loopback, with default settings unless settings holds YAML sections."""

    def __init__(self, edge_count=2, settings="", go_programs=None):
        self.directory, self.processes = enter_network_namespace(go_programs or {}), {}
        atexit.register(self.stop_processes)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        os.chdir(self.directory)
        lines = ["origins:"]
        lines += [f'  - {{name: origin-{n}, address: "127.0.0.1:{24100 + n}", region: main, data_directory: data/origin-{n}}}' for n in (1, 2, 3)]
        lines += ["regions:", "  - name: main", "    shields:"]
        lines += [f'      - {{name: shield-{n}, address: "127.0.0.1:{24200 + n}"}}' for n in (1, 2)]
        lines += ["    steering:", f'      - {{name: steering-1, address: "127.0.0.1:24301", viewer_address: "{STEERING_ADDRESS}"}}', "    edges:"]
        lines += [f'      - {{name: edge-{n}, address: "127.0.0.1:{24400 + n}", viewer_address: "127.0.0.1:{24450 + n}", capacity: 1Gbps, max_viewers: 1000}}'
                  for n in range(1, edge_count + 1)]
        with open("spillway.yaml", "w") as config_file:
            config_file.write("\n".join(lines) + "\n" + settings)
        self.run_command("init")
        for name in ["origin-1", "origin-2", "origin-3", "shield-1", "shield-2", "steering-1"] + [f"edge-{n}" for n in range(1, edge_count + 1)]:
            self.start_node(name)
        self.run_command("status", "--wait", "40s")

    def run_command(self, *arguments):
        return subprocess.run(["./spillway", *arguments], check=True, capture_output=True, text=True).stdout

    def start_node(self, name):
        self.start_process(name, ["./spillway", name.split("-")[0], "--name", name])

    def start_process(self, name, command, stdin=subprocess.DEVNULL):
        with open(f"{name}.log", "a") as log_file, open(f"{name}.out", "w") as output_file:
            self.processes[name] = subprocess.Popen(command, stdin=stdin, stdout=output_file, stderr=log_file)
        return self.processes[name]

    def start_ingest(self, *arguments):
        open("publisher.events", "a").close()
        self.start_process("publisher", ["./spillway", "publish", "--listen", INGEST_ADDRESS, "--events", "publisher.events", *arguments])
        wait_until(lambda: subprocess.run(["curl", "-s", "-o", os.devnull, f"http://{INGEST_ADDRESS}/status"]).returncode == 0, 10, "the publisher's start")

    def get_ingest_url(self, channel):
        return f"http://{INGEST_ADDRESS}/token/{open('spool/ingest.token').read().strip()}/ingest/{channel}"

    def get_ingest_status(self):
        return json.loads(subprocess.run(["curl", "-s", "-H", f"Authorization: Bearer {open('spool/ingest.token').read().strip()}",
                                          f"http://{INGEST_ADDRESS}/status"], capture_output=True, check=True).stdout)

    def start_encoder(self, channel, stream_arguments, stream_map, extension="ts", hls_arguments=(), input_arguments=(), name=None):
        """Pushes a test picture (input 0) and a tone (input 1) in real time, as docs/guides/ingest.md does."""
        url = self.get_ingest_url(channel)
        container = ["-hls_segment_type", "fmp4", "-hls_fmp4_init_resend", "1"] if extension == "m4s" else []
        return self.start_process(name or f"encoder-{channel}", [
            "ffmpeg", "-v", "warning", "-re", "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=25", "-re", "-f", "lavfi", "-i", "sine=440:sample_rate=48000",
            *input_arguments, "-pix_fmt", "yuv420p", "-force_key_frames", "expr:gte(t,n_forced*2)", "-sc_threshold", "0", "-threads", "1", *stream_arguments.split(),
            "-f", "hls", "-hls_time", "2", "-var_stream_map", stream_map, "-master_pl_name", "master.m3u8", "-master_pl_publish_rate", "1",
            "-method", "PUT", "-ignore_io_errors", "1", "-timeout", "2", *container, *hls_arguments,
            "-hls_segment_filename", f"{url}/%v/%d.{extension}", f"{url}/%v/index.m3u8"])

    def list_saves(self, channel):
        return [event for event in parse_json_lines(open("publisher.events").read()) if event["type"] == "acknowledged" and event["channel"] == channel]

    def wait_for_saves(self, channel, count, timeout=60):
        wait_until(lambda: len(self.list_saves(channel)) >= count, timeout, f"save number {count} of channel {channel}")

    def start_gateway(self, channel, *arguments, name="gateway"):
        """Returns the URL of index.m3u8."""
        self.start_process(name, ["./spillway", "gateway", channel, "--json", *arguments])
        return wait_until(lambda: open(f"{name}.out").read().strip(), 10, "the gateway's start")

    def run_watch(self, channel, *arguments, timeout=120):
        """Returns the exit code, the events and standard error."""
        result = subprocess.run(["./spillway", "watch", channel, "--json", *arguments], capture_output=True, text=True, timeout=timeout)
        return result.returncode, parse_json_lines(result.stdout), result.stderr

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def stop_processes(self):
        for name in list(self.processes):
            self.stop_process(name)
        if not os.environ.get("KEEP_OUTPUT"):
            shutil.rmtree(self.directory, ignore_errors=True)


# TWO_RENDITIONS encodes input 0 as H.264 at two sizes.
TWO_RENDITIONS = "-map 0:v -map 0:v -c:v libx264 -preset veryfast -s:v:0 160x90 -b:v:0 100k -b:v:1 400k"


def list_frame_hashes(source, *input_arguments, stream="0:v:0", duration=None, timeout=90):
    """Decodes one stream with ffmpeg. Returns the MD5 of each frame, and the decoder's error lines."""
    result = subprocess.run(["ffmpeg", "-v", "error", "-nostdin", "-threads", "1", *input_arguments, "-i", source, "-map", stream, *(["-t", str(duration)] if duration else []),
                             "-vsync", "passthrough", "-autoscale", "0", "-f", "framemd5", "-"], capture_output=True, text=True, timeout=timeout)
    return [line.split(",")[5].strip() for line in result.stdout.splitlines() if not line.startswith("#")], result.stderr.splitlines()


def encode_track(name, source, codec_arguments, extension):
    """Writes 40 segments of 1.92 s, which is a whole number of video, AAC and AC-3 frames, into the directory name."""
    os.mkdir(name)
    subprocess.run(f"ffmpeg -v error -f lavfi -i {source} -t 77 {codec_arguments} -muxdelay 0 -f hls -hls_time 1.92 -hls_list_size 0 -hls_segment_type "
                   f"{'fmp4' if extension == 'm4s' else 'mpegts'} -hls_segment_filename %d.{extension} index.m3u8".split(), check=True, cwd=name)


def push_tracks(url, multivariant, extensions, is_omitted=lambda name, index: False):
    """Uploads the directories that extensions names in real time, in the background."""
    def push_files():
        send_request(f"{url}/master.m3u8", "PUT", multivariant.encode())
        for index in range(40):
            for name, extension in extensions.items():
                header = '#EXT-X-MAP:URI="init.mp4"\n' if extension == "m4s" else ""
                if header and index == 0:
                    send_request(f"{url}/{name}/init.mp4", "PUT", open(f"{name}/init.mp4", "rb").read())
                if not is_omitted(name, index):
                    send_request(f"{url}/{name}/{index}.{extension}", "PUT", open(f"{name}/{index}.{extension}", "rb").read())
                    send_request(f"{url}/{name}/index.m3u8", "PUT",
                                 f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{index}\n{header}#EXTINF:1.92,\n{index}.{extension}\n".encode())
            time.sleep(1.9)
    threading.Thread(target=push_files, daemon=True).start()


PICTURE_SOURCE, TONE_SOURCE = "testsrc2=size=160x90:rate=25", "sine=440:sample_rate=48000"
