#!/usr/bin/env python3
"""A publisher saves the end of a stream from memory while its disk is full. Space is freed, the next stream begins while the origin
is unreachable, and the publisher restarts. No segment was lost, so the restart must add no gap. --control leaves the disk alone."""
from origin_cluster import *

cluster = Cluster()
cluster.mount_disk("publisher", "-t", "tmpfs", "-o", "size=4m", "tmpfs")
cluster.start_nodes()
segments = encode_segments(8)
first_segments, second_segments = mark_segments(segments, "first"), mark_segments(segments[:5], "second")
indexes = {compute_digest(segment): index for index, segment in enumerate(first_segments + second_segments)}
url = cluster.start_ingest("publisher", 24801) + "/final"
encoder = Encoder(url, first_segments, sends_end=True)
assert wait_until(lambda: len(cluster.list_saves("publisher")) >= 3, 20), "fewer than 3 segments were saved in 20 s"
time.sleep(0.5)
if not IS_CONTROL:
    subprocess.run(["dd", "if=/dev/zero", "of=disks/publisher/filler", "bs=4k"], capture_output=True)
encoder.join()
time.sleep(14)
if not IS_CONTROL:
    os.remove("disks/publisher/filler")
cluster.apply_rules(cluster.get_uplink_rule("publisher"))
encoder = Encoder(url, second_segments)
assert wait_until(lambda: encoder.sent_count >= 2, 10), "the encoder sent fewer than 2 segments"
time.sleep(0.3)
cluster.stop_process("publisher")
cluster.start_ingest("publisher", 24801)
cluster.apply_rules()
encoder.join()
time.sleep(4)
replay = [indexes.get(entry["digest"], "gap") for entry in cluster.read_replay("final")]
print([(event["type"], event["sequence"]) for event in cluster.list_events("publisher") if event["type"] != "upload"])
# The replay lists the end of the first stream as one gap.
expected = [*range(len(first_segments)), "gap", *range(len(first_segments), len(indexes))]
report_result(replay != expected, f"the replay is {replay}, expected {expected}")
