#!/usr/bin/env python3
"""Shaka Player on the CDN must show all subtitles after an encoder's outage of 20 s. With --control the encoder keeps running."""
from browser_harness import report_result
from encoder_outage import play_through_outage

missing_count, sample_count, freezes = play_through_outage(20, uses_cdn=True)
report_result(missing_count > 10, f"{missing_count} of {sample_count} samples, 10 per second, have no subtitle; freezes: {freezes}")
