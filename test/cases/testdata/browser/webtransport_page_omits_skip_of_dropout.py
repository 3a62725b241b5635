#!/usr/bin/env python3
"""The browser player must raise a skip notice for each segment that a dropout has replaced by filler, as `spillway watch` does.

An MPEG-TS feed lacks picture and sound from second 21.1 to 23.4, and ffmpeg copies it to HLS with separate audio. The control multiplexes the audio.
"""
import subprocess
import time

from browser_harness import IS_CONTROL, Browser, Deployment, Page, report_result

deployment = Deployment(edge_counts=(1,))
browser = Browser(deployment)
page = Page(browser)
condition = "'not(between(t,21.05,23.45))'"
subprocess.run(["ffmpeg", "-v", "error", "-f", "lavfi", "-t", "36", "-i", "testsrc=s=160x90:r=25", "-f", "lavfi", "-t", "36", "-i", "sine=r=48000", "-vf", f"select={condition}",
                "-af", f"aselect={condition}", "-vsync", "vfr", "-c:v", "libx264", "-pix_fmt", "yuv420p", "-preset", "veryfast", "-bf", "2", "-sc_threshold", "0",
                "-force_key_frames", "expr:gte(t,n_forced*2)", "-c:a", "aac", "source.ts"], check=True)
deployment.start_process("encoder", ["ffmpeg", "-v", "warning", "-re", "-i", "source.ts", "-map", "0", "-c", "copy", "-b:v", "100k", "-f", "hls", "-hls_time", "2", "-method", "PUT",
                                     "-master_pl_name", "master.m3u8", "-var_stream_map", "v:0,a:0" if IS_CONTROL else "v:0,agroup:a a:0,agroup:a",
                                     f"{deployment.ingest_url}final/%v/index.m3u8"])
deployment.wait_for_sequence(3)
page.start_player(transport="webtransport").wait_for_playback("webtransport", 20)
start_time = time.time()
with open("viewer.token", "w") as token_file:
    token_file.write(deployment.create_token("udp"))
_, events, error_text = deployment.run_watch("--token-file", "viewer.token", "--duration", "24s")
skips = [event for event in events if event["event"] == "skip"]
assert skips, f"watch must report a skip, got {error_text}"
assert all(sample["transport"] == "webtransport" for sample in page.list_samples(start_time)), "the page must stay on WebTransport"
print("watch:", skips, [(event["sequence"], event.get("duration_ms")) for event in events if event["event"] == "segment"][-8:])
print("page:", [event["detail"] for event in page.list_events("notice", start_time)], "last sequence:", page.get_sample().get("sequence"))
notices = page.list_notices(("skip",), start_time)
expected = {sequence for skip in skips for sequence in range(skip["first"], skip["last"] + 1)}
reported = {sequence for notice in notices for sequence in range(notice["first"], notice["last"] + 1)}
report_result(bool(expected - reported), f"watch reports the skipped segments {sorted(expected)}, and the page {sorted(reported)}")
