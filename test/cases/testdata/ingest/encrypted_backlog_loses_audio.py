#!/usr/bin/env python3
"""A returning publisher's encrypted backlog keeps the audio of each entry that has two audio files.

The primary publisher has AES-128 video of 2 s and audio files of 1.6 s. It is cut off from the origin from 7 s to 36 s, and the standby's encoder
starts at 24 s. Expected: the replay and the missed media have the primary's video and audio up to that start. --control sends the same files without encryption.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import IS_CONTROL, run_case
from returning_backlog import check_backlog_audio

run_case(lambda: check_backlog_audio(partition_time=7, audio_duration=1.6, is_encrypted=not IS_CONTROL))
