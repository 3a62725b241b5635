#!/usr/bin/env python3
"""Runs `spillway restart edge` 12 s after eight ffmpeg players and four native ones have joined a channel with separate audio. The control waits 35 s."""
from operator_harness import *

enter_namespace()
PUBLISHER_HOST, PLAYER_COUNT = "192.0.2.11", 8
deploy()
add_publisher_machine(PUBLISHER_HOST)
start_publisher(PUBLISHER_HOST)
start_encoder(PUBLISHER_HOST, has_separate_audio=True, is_fmp4=True)
wait_for_saves(PUBLISHER_HOST, 4)
for index in range(PLAYER_COUNT):
    start_ffmpeg_viewer(f"player-{index}", build_join_url())
for index in range(PLAYER_COUNT, PLAYER_COUNT + 4):
    start_native_viewer(f"player-{index}", "--output", f"player-{index}.ts")
monitor = GrowthMonitor(f"player-{index}.ts" for index in range(PLAYER_COUNT + 4))
time.sleep(35 if IS_CONTROL else 12)
monitor.take_intervals()
start_process("restart", ["./spillway", "restart", "edge"])
alarm_times, longest_start, previous_headline, end_time = [], 0, None, time.time() + 45
while time.time() < end_time:
    output = run_spillway("status", check=False).stdout
    headline = output.split("\n\n")[0].replace("\n", " ")
    if headline != previous_headline:
        log(previous_headline := headline)
    if "CRITICAL" in headline:
        alarm_times.append(time.time())
    for row in re.findall(r"^final, hls .*", output, re.MULTILINE):
        longest_start = max([longest_start, *map(float, re.findall(r"([\d.]+) s$", re.split(r"\s{2,}", row)[5]))])
    time.sleep(1)
longest_interval = max(monitor.take_intervals().values())
if processes["restart"].poll() != 0 or longest_interval > 4.5:
    raise RuntimeError(f"restart exited with {processes['restart'].poll()}, and a player had no output for {longest_interval} s")
alarm_duration = round(alarm_times[-1] - alarm_times[0] + 1) if alarm_times else 0
report_finding(alarm_duration > 0 or longest_start > 5,
               f"every player got a segment within {longest_interval} s; status was CRITICAL for {alarm_duration} s, and stated a start p99 of {longest_start} s")
