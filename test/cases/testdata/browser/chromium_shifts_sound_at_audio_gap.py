#!/usr/bin/env python3
"""Chromium's own player must keep the sound in step after a gap in only the separate audio. With --control the video has the gap too."""
from audio_gap import check_sound_after_gap
from browser_harness import IS_CONTROL

check_sound_after_gap("01" if IS_CONTROL else "1", is_encrypted=False)
