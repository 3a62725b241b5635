#!/usr/bin/env python3
"""Two encoders of a channel push to one publisher, which is paused for 8 s while both end their stream. At most one segment may be repeated.
The order of the backlog is random, so the script uses 24 channels. --control leaves out the pause."""
from origin_cluster import *

CHANNEL_COUNT, SEGMENT_COUNT = 24, 8
cluster = Cluster()
cluster.start_nodes()
segments = encode_segments(SEGMENT_COUNT)
urls = {f"channel-{index}": cluster.start_ingest(f"channel-{index}", 25000 + index) + f"/channel-{index}" for index in range(CHANNEL_COUNT)}


def run_channel(name):
    Encoder(urls[name], mark_segments(segments, "primary"), sends_end=True)
    time.sleep(3.4)
    Encoder(urls[name] + "/backup", mark_segments(segments[:-1], "backup"), sends_end=True)
    time.sleep(7.6)
    if not IS_CONTROL:
        cluster.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(8)
        cluster.processes[name].send_signal(signal.SIGCONT)


for name in urls:
    threading.Thread(target=run_channel, args=(name,), daemon=True).start()
    time.sleep(0.3)
time.sleep(38)
repeat_counts = [sum("digest" in event["renditions"][0] for event in cluster.list_saves(name)) - SEGMENT_COUNT for name in urls]
report_result(max(repeat_counts) > 1, f"repeated segments in each channel: {repeat_counts}")
