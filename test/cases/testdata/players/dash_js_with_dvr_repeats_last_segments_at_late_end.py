#!/usr/bin/env python3
"""Runs dash_js_repeats_last_segments_at_late_end.py, or its control, with a rewind window."""
import os
import sys

os.execv(sys.executable, [sys.executable, os.path.join(os.path.dirname(__file__), "dash_js_repeats_last_segments_at_late_end.py"), "--dvr", *sys.argv[1:]])
