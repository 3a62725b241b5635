#!/usr/bin/env python3
"""When most of the audience rewinds at once, the live viewers must play on, and the others must play or be told to retry.

HLS players use 60% of one edge's core. 80% of them rewind by 40 to 60 s within 3 s.
Exit status: 1 if a live viewer stops for good, or over 2% of all get neither a segment nor a refusal for 5 s; 0 otherwise; 2 if the set-up failed.
With --control, nobody rewinds. The script needs 4 idle cores.
"""
from region_harness import *

region = Region([CORES[:1]])
region.start_broadcast(history_seconds=60)
region.add_viewers("live", 250, 4, kinds=HLS_KINDS, rejoins=False)
time.sleep(4)
viewer_count = 250 + region.fill_edges(0.6, "rewinding")
start_time = time.time()
if not IS_CONTROL:
    region.send_command("audience", Group="rewinding", Rewind=40, RewindVariance=20, Ramp=3)
region.watch_edges(32)
record = region.stop_audience()
print_details(record, start_time)
failed_count, late_count = count_harm(record, record.list_sessions(group="live"), start_time)
silent_count = sum(record.measure_longest_wait(events, start_time, ("segment", "refusal", "seek")) > 5 for events in record.sessions.values())
finish_case(failed_count > 0 or silent_count > 0.02 * viewer_count, f"of 250 live viewers, {failed_count} stopped for good and {late_count} waited over 5 s; "
            f"of all {viewer_count}, {sum(map(has_failed, record.sessions.values()))} stopped for good and {silent_count} had no answer for 5 s")
