#!/usr/bin/env python3
"""A primary that is late by less than half a segment must stay on air, also if a backup's first segment arrives meanwhile."""
from ingest_harness import *


def check_late_primary() -> list[str]:
    encode_source("source.mp4", 24)
    segments = segment_source("source.mp4", "video", segment_duration=6)
    uploads = [(0, f"{directory}/master.m3u8", format_multivariant("index.m3u8")) for directory in ("@primary", "@backup")]
    uploads += [(14 if seconds == 12 else seconds, path, body) for seconds, path, body in schedule_track("@primary", segments, is_ended=False)]
    if push_uploads(Publisher(), "final", uploads + schedule_track("@backup", segments[:2], delay=7, is_ended=False)):
        raise SetupError("an upload was refused")
    wait_until(lambda: len(download_replay("final")) >= len(segments), 15, "the channel is incomplete")
    replay = download_replay("final")
    if [segment.body for segment in replay] != [segment.body for segment in segments]:
        return [f"the channel does not have the primary's segments alone: {format_timeline(replay)}"]
    return []


run_case(check_late_primary)
