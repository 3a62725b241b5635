#!/usr/bin/env python3
"""Chromium's own player must keep the sound in step after a gap in separate audio with AES-128, which gets no filler. With --control the audio has no gap."""
from audio_gap import check_sound_after_gap
from browser_harness import IS_CONTROL

check_sound_after_gap("" if IS_CONTROL else "1", is_encrypted=True)
