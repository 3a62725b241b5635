#!/usr/bin/env python3
"""The browser player must show all pictures when only the multiplexed audio of MPEG-TS drops out for 12 s. The control has no dropout.

SEGMENT_SECONDS (default 2) and DROPOUT (START,END in seconds; default 22.4,35) describe the stream.
"""
from browser_harness import *

SEGMENT_SECONDS, DROPOUT = int(os.environ.get("SEGMENT_SECONDS", 2)), "100,101" if IS_CONTROL else os.environ.get("DROPOUT", "22.4,35")
deployment = Deployment(edge_counts=(1,))
encode_media("source", 70, container="mpegts", bitrates=("100k",))
browser = Browser(deployment)
pages = [Page(browser, name) for name in ("live", "replay")]
playlist_path = next(f"source/{name}/index.m3u8" for name in sorted(os.listdir("source")) if "." not in name)
deployment.start_process("encoder", [
    "ffmpeg", "-v", "error", "-re", "-i", playlist_path, "-vf", "setpts=PTS-STARTPTS", "-af", f"asetpts=PTS-STARTPTS,aselect='not(between(t,{DROPOUT}))'",
    *f"-vsync passthrough -c:v libx264 -preset ultrafast -g 20 -sc_threshold 0 -c:a aac -aac_coder fast -b:a 32k -max_interleave_delta 500000 -f hls -hls_time {SEGMENT_SECONDS} -method PUT".split(),
    Encoder(deployment, "source").url.rstrip("/") + "/index.m3u8"])
deployment.wait_for_sequence(18 // SEGMENT_SECONDS)
pages[0].start_player(transport="hls")
deployment.wait_for_sequence(36 // SEGMENT_SECONDS)
pages[1].start_player(transport="hls", replaySeconds=24)
time.sleep(24)
problems = []
for page in pages:
    page.print_record()
    problems += [f"{page.name} steps from {before} to {after}" for _, before, after in page.list_picture_steps()]
    problems += [f"{page.name} freezes for {seconds} s" for _, seconds in page.list_freezes() if seconds > 1.5]
report_result(bool(problems), "; ".join(problems) or "both pages show all pictures")
