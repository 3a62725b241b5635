#!/usr/bin/env python3
"""When a source returns from a dropout inside a GOP, the live browser player must continue without another freeze or a failover.

--seconds=N sets the length of the dropout, which is even (default 20). The player holds the picture through one of under 10 s.
The control's dropout begins at the end of a GOP.
"""
from browser_harness import *

DROPOUT_SECONDS = next((int(argument.partition("=")[2]) for argument in sys.argv if argument.startswith("--seconds=")), 20)
START_SECOND = 9.95 if IS_CONTROL else 8.95
SELECTION = f"not(between(t,{START_SECOND},{START_SECOND + DROPOUT_SECONDS}))"
deployment = Deployment(edge_counts=(1,))
encode_media("source", 70, container="mpegts", bitrates=("100k",))
browser = Browser(deployment)
pages = [Page(browser, name) for name in ("hls", "hls")]
playlist_path = next(f"source/{name}/index.m3u8" for name in sorted(os.listdir("source")) if "." not in name)
deployment.start_process("encoder", [
    "ffmpeg", "-v", "error", "-re", "-i", playlist_path, "-vf", f"setpts=PTS-STARTPTS,select='{SELECTION}'", "-af", f"asetpts=PTS-STARTPTS,aselect='{SELECTION}'",
    *"-vsync passthrough -c:v libx264 -preset ultrafast -g 20 -sc_threshold 0 -c:a aac -aac_coder fast -b:a 32k -f hls -hls_time 1.9 -method PUT".split(),
    Encoder(deployment, "source").url.rstrip("/") + "/index.m3u8"])
deployment.wait_for_sequence(2)
for page in pages:
    page.start_player(transport=page.name)
deployment.wait_for_sequence(6 if IS_CONTROL else 5)
return_time = time.time()
time.sleep(16)
freezes, failover_counts = [], []
for page in pages:
    page.print_record()
    freezes.append(round(sum(max(0, min(seconds, start + seconds - return_time)) for start, seconds in page.list_freezes()), 1))
    failover_counts.append(len(page.list_notices(["failover"], return_time)))
report_result(max(freezes) > 3, f"after the source's return, two pages over HLS freeze for {freezes} s, with {failover_counts} failovers")
