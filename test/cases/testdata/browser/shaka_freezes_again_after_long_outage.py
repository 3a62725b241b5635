#!/usr/bin/env python3
"""Shaka Player must play without another freeze after an encoder's outage of 20 s. With --control the encoder keeps running."""
from browser_harness import report_result
from encoder_outage import play_through_outage

_, _, freezes = play_through_outage(20)
report_result(max(freezes, default=0) > 5, f"the freezes after the outage last {freezes} s")
