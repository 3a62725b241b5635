#!/usr/bin/env python3
"""With max_sessions 1, a fan who has paused the browser must be able to continue on another device.

The page plays over WebTransport and is paused. 12 s later `spillway watch` starts with the same subject. --control plays the page over HLS.
"""
from browser_harness import *

TOKEN_ARGUMENTS = ["--subject", "fan", "--max-sessions", "1"]
deployment = Deployment(edge_counts=(1,))
Encoder(deployment, encode_media("media", 120)).start_push(history_count=5)
deployment.wait_for_sequence(5)
browser = Browser(deployment)
browser.token_arguments = TOKEN_ARGUMENTS
transport = "hls" if IS_CONTROL else "webtransport"
page = Page(browser).start_player(transport=transport).wait_for_playback(transport)
time.sleep(4)
page.run_action("video.pause()")
time.sleep(12)
with open("fan.token", "w") as token_file:
    token_file.write(deployment.create_token("udp", *TOKEN_ARGUMENTS))
start_time = time.time()
result = subprocess.run(["./spillway", "watch", "final", "--json", "--token-file", "fan.token", "--duration", "20s"], capture_output=True, text=True, timeout=120)
exit_status, error_text = result.returncode, result.stderr
if page.get_sample()["state"] != "paused" and exit_status != 0:
    raise RuntimeError(f"the page must be paused, got {page.get_sample()}")
if exit_status == 0:
    paused_second = page.get_sample()["picture"]
    page.run_action("video.play()")
    page.wait_for_picture(paused_second + 25, 15)
    page.wait_for_playback(transport)
report_result(exit_status != 0, f"beside a page that is paused over {transport}, watch exits with {exit_status} after {time.time() - start_time:.1f} s: {error_text.strip()!r}")
