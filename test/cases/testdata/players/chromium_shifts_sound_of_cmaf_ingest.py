#!/usr/bin/env python3
"""Chromium's own player must keep the sound in step with the picture on a channel from the CMAF command of docs/guides/ingest.md.

--gop=N sets the keyframe interval in seconds (default 2). The control has audio fragments of one frame, so that audio files begin with the video segments.
--plain-server serves ffmpeg's own HLS output with audio files of 1.536 s, without Spillway in the path.
"""
from players_harness import *

GOP_SECONDS = next((int(argument.partition("=")[2]) for argument in sys.argv if argument.startswith("--gop=")), 2)
MAX_OFFSET_SECONDS = 0.25
CMAF_ARGUMENTS = ["-c", "copy", "-f", "mp4", "-method", "POST", "-movflags"]
ENCODER_COMMAND = "ffmpeg -v error -re -i media/0/index.m3u8 -re -i media/1/index.m3u8".split()
IS_PLAIN_SERVER = "--plain-server" in sys.argv
PLAIN_SERVER_CODE = """
import http.server
class Handler(http.server.SimpleHTTPRequestHandler):
    def end_headers(self) -> None:
        self.send_header("Access-Control-Allow-Origin", "*")
        self.send_header("Cache-Control", "no-store")
        super().end_headers()
http.server.ThreadingHTTPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""


def measure_sound_offset(player: Player) -> float:
    """Returns the seconds by which the sound is ahead of the picture. The tone names its second modulo 10."""
    samples = [sample for sample in player.list_samples()[10:] if sample["frame"] and sample["tone"] is not None]
    if len(samples) < 40:
        raise RuntimeError(f"expected 40 samples with sound, got {len(samples)}: {player.describe_playback()}")
    match_counts = {step / 25: sum((sample["frame"] + step) // 25 % 10 == sample["tone"] for sample in samples) for step in range(-125, 125)}
    best_offsets = [offset for offset, count in match_counts.items() if count == max(match_counts.values())]
    return best_offsets[len(best_offsets) // 2]


def start_plain_server() -> None:
    os.makedirs("site")
    with open("site/master.m3u8", "w") as playlist:
        playlist.write('#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",DEFAULT=YES,URI="audio.m3u8"\n'
                       '#EXT-X-STREAM-INF:BANDWIDTH=100000,CODECS="avc1.4d400b,mp4a.40.2",AUDIO="a"\nvideo.m3u8\n')
    deployment.start_process("server", [sys.executable, "-c", PLAIN_SERVER_CODE], cwd="site")
    outputs = [f"-map {index} -c copy -f hls -hls_time {duration} -hls_list_size 10 -hls_segment_type fmp4 -hls_fmp4_init_filename {name}.mp4 site/{name}.m3u8"
               for index, (name, duration) in enumerate((("video", GOP_SECONDS), ("audio", GOP_SECONDS if IS_CONTROL else 1.536)))]
    deployment.start_process("encoder", ENCODER_COMMAND + " ".join(outputs).split())
    time.sleep(20)


def start_cmaf_push() -> None:
    deployment.start_ingest()
    url = deployment.ingest_url + "final"
    deployment.start_process("encoder", [
        *ENCODER_COMMAND, "-map", "0:v", *CMAF_ARGUMENTS, "cmaf+delay_moov+frag_keyframe", f"{url}/Streams(video.cmfv)",
        "-map", "1:a", *CMAF_ARGUMENTS, "cmaf+delay_moov", "-frag_duration", "20000" if IS_CONTROL else "500000", f"{url}/Streams(audio.cmfa)"])
    deployment.wait_for_sequence(20 // GOP_SECONDS)


deployment = Deployment(edge_counts=(1,), needs_players=True)
encode_media("media", 70, videos=((160, 90, "60k"),), segment_duration=GOP_SECONDS)
browser = Browser(deployment)
players = [Player(browser, name) for name in ("hls.js", "chromium", "chromium", "chromium")]
(start_plain_server if IS_PLAIN_SERVER else start_cmaf_push)()
for player in players:
    player.start_playback("http://127.0.0.1:8001/master.m3u8" if IS_PLAIN_SERVER else deployment.get_join_url())
    time.sleep(1.4)
time.sleep(20)
reference, *offsets = [measure_sound_offset(player) for player in players]
print(f"hls.js has an offset of {reference} s")
report_result(any(abs(offset - reference) > MAX_OFFSET_SECONDS for offset in offsets), f"the sound of Chromium's own players is ahead of the picture by {offsets} s")
