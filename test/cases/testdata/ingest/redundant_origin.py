"""Two HLS servers of one redundant stream, which serve ffmpeg's segments in real time."""
import time

from ingest_harness import download_replay, format_media_playlist, load_local_playlist
from sample_checker import H264, SEPARATE_AUDIO, RecordingProxy, describe_timeline, format_source, is_filler, list_streams, run_encoder


def encode_tracks(directory, duration, options=""):
    """Returns the video and the audio segments."""
    run_encoder(f"{format_source(1, is_live=False)} -t {duration} {H264} -g 50 -c:a aac {options} -f hls -hls_time 2 -hls_list_size 0 "
                f"-var_stream_map '{SEPARATE_AUDIO}' -hls_segment_filename {directory}/%v/%d.ts {directory}/%v/index.m3u8")
    return [load_local_playlist(f"{directory}/{index}/index.m3u8") for index in range(2)]


class Server:
    """Lists segment i from start_time + 2 * i on. is_failing(path, seconds since start_time) selects the requests that get status 404."""

    def __init__(self, tracks, start_time, is_failing=lambda path, seconds: False):
        self.tracks, self.start_time, self.is_failing, self.requests, self.proxy = tracks, start_time, is_failing, [], RecordingProxy()
        self.proxy.get_hook, self.url = self.get_body, f"http://127.0.0.1:{self.proxy.port}"

    def get_body(self, path):
        seconds = time.monotonic() - self.start_time
        if path == "/master.m3u8":
            return None
        _, track, name = path.split("/")
        segments = self.tracks[int(track)]
        listed = segments[:max(0, int(seconds // 2) + 1)]
        if not listed or self.is_failing(path, seconds):
            return b""
        if name == "index.m3u8":
            return format_media_playlist(listed, 6, len(listed) == len(segments)).encode()
        self.requests.append(f"{track}/{name[:-3]}")
        return next(segment.body for segment in segments if segment.uri == name)


def publish_multivariant(*servers):
    """Returns the URL of a playlist that has the first of servers as the primary."""
    lines = ["#EXTM3U"]
    for index, server in enumerate(servers):
        lines += [f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a{index}",NAME="main",DEFAULT=YES,URI="{server.url}/1/index.m3u8"',
                  f'#EXT-X-STREAM-INF:BANDWIDTH=300000,RESOLUTION=160x90,AUDIO="a{index}"', server.url + "/0/index.m3u8"]
    servers[0].proxy.files["/master.m3u8"] = "\n".join(lines + [""]).encode()
    return servers[0].url + "/master.m3u8"


def measure_missing_durations(channel):
    """Prints the replay of each track, and returns its seconds of gaps and filler."""
    durations = []
    for stream in list_streams(channel):
        replay = download_replay(channel, stream)
        print(channel, stream, describe_timeline(replay))
        durations.append(round(sum(segment.duration for segment in replay if segment.is_gap or is_filler(segment)), 1))
    return durations
