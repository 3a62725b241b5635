#!/usr/bin/env python3
"""A ladder of 8 H.264 and 8 HEVC renditions, each with stereo AAC and 5.1 AC-3, must reach every kind of viewer in a form that it decodes.

The lowest rendition is HEVC, which this Chromium lacks. Clips and I-frame playlists are checked with ffmpeg.
"""
from hls_harness import *

deployment = Deployment(needs_players=True)
deployment.start_ingest()
arguments = [argument for index in range(0, 16, 2) for argument in (f"-c:v:{index}", "libx265", f"-tag:v:{index}", "hvc1")]
arguments += ["-forced-idr", "1", "-x265-params", "log-level=none:open-gop=0:bframes=0:pools=1:frame-threads=1", "-c:a:1", "ac3", "-ac:a:1", "6", "-b:a:1", "192k"]
encode_media("media", 100, videos=[(64 + 16 * (index // 2), 64 + 8 * (index // 2), f"{30 + 15 * index}k") for index in range(16)], languages=("en", "es"), arguments=arguments, frame_rate="5")
encoder = Encoder(deployment, "media")
groups = (("stereo", "mp4a.40.2", 16, 2, 32_000), ("surround", "ac-3", 17, 6, 192_000))
encoder.master_text = "#EXTM3U\n" + "".join(
    f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="{group}",NAME="English",LANGUAGE="en",DEFAULT=YES,CHANNELS="{channels}",URI="{track}/index.m3u8"\n' for group, _, track, channels, _ in groups)
for group, codec, _, _, bitrate in groups:
    for index in range(16):
        encoder.master_text += f'#EXT-X-STREAM-INF:BANDWIDTH={30_000 + 15_000 * index + bitrate},CODECS="{("hvc1.1.6.L30.90", "avc1.42c00a")[index % 2]},{codec}",AUDIO="{group}"\n{index}/index.m3u8\n'
encoder.start_push(history_count=14)
deployment.wait_for_sequence(15)
failures = []


def probe_streams(path):
    result = subprocess.run(["ffprobe", "-v", "error", "-count_frames", "-show_entries", "stream=codec_name,nb_read_frames", "-of", "csv=p=0", path], capture_output=True, text=True)
    return {name: int(count) for name, count in re.findall(r"(?m)^(\w+),(\d+)", result.stdout)}, result.stderr.strip()


def expect_streams(name, path, expected):
    actual, messages = probe_streams(path)
    print(name, actual, messages)
    if messages or actual.keys() != expected.keys() or any(count is not None and actual[codec] != count for codec, count in expected.items()):
        failures.append(f"{name} has {actual}, expected {expected} {messages[:200]}")


browser = Browser(deployment)
players = [Player(browser, name).start_playback(deployment.get_join_url(query=query)) for name, query in
           (("hls.js", ""), ("shaka", ""), ("video.js", ""), ("chromium", ""), ("hls.js", "dvr=1m"), ("shaka", "dvr=1m"))]
page = Player(browser, "page")
page.evaluate_expression(f'location = "https://{deployment.steering_addresses[0]}/player/#channel=final&token={deployment.token}"')
multivariant = deployment.join_channel(query="replay=24s", headers={"User-Agent": "AppleCoreMedia"})
if (count := len(multivariant.list_variants())) != 32:
    failures.append(f"a pathway has {count} variants, expected 32")
keyframe_variants = [parse_attributes(line) for line in multivariant.text.splitlines() if line.startswith("#EXT-X-I-FRAME-STREAM-INF")]
for codec, name in (("avc1", "h264"), ("hvc1", "hevc")):
    segments = fetch_playlist(next(variant["URI"] for variant in keyframe_variants if codec in variant["CODECS"])).segments[:10]
    with open(f"{name}.mp4", "wb") as frames_file:
        frames_file.writelines(fetch_url(url).body for url in [segments[0]["map_url"]] + [segment["url"] for segment in segments])
    expect_streams(f"the I-frame playlist of {codec}", f"{name}.mp4", {name: 10})
interval = [format_time(segments[0]["date"] + offset) for offset in (4.5, 15.5)]
subprocess.run(["ffmpeg", "-v", "error", "-i", deployment.get_join_url(query="from={}&to={}".format(*interval)), "-map", "0:v:1", "-c", "copy", "clip.mp4"], timeout=60)
expect_streams("ffmpeg's clip", "clip.mp4", {"h264": 60})
for name, arguments, expected in (("default", (), {"h264": 20, "aac": None}), ("surround", ("--codecs", "hvc1,ac-3"), {"hevc": 20, "ac3": None})):
    deployment.run_command("watch", "final", "--from", "10s", "--segments", "2", "--output", f"{name}.ts", *arguments)
    expect_streams(f"the {name} recording", f"{name}.ts", expected)
time.sleep(max(0, players[-1].start_time + 12 - time.time()))
for player in players:
    last = player.list_samples()[-1]
    print(player.name, {name: last[name] for name in ("height", "frame_count", "audio_byte_count")}, player.list_freezes(), player.list_errors()[:3])
    if player.has_failed() or len(player.list_playing_samples()) < 15 or not last["audio_byte_count"]:
        failures.append(f"{player.name} does not play: {player.list_errors()[:3]}")
print("page", status := page.evaluate_expression("player.getStatus()"))
failures += [f"the page has {status}"] if status["state"] != "playing" else []
report_result(bool(failures), "; ".join(failures) or "every viewer has a form that it decodes")
