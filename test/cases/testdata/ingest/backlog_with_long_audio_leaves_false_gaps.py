#!/usr/bin/env python3
"""A backlog whose audio files are longer than its video segments is saved whole, and without gaps.

The primary publisher has clear video of 2 s and audio files of 4 s. It is cut off from the origin from 11 s to 36 s, and the standby's encoder
starts at 24 s. Expected: the replay and the missed media have every file and no gap. --control sends audio files of 2 s.
"""
import sys
sys.dont_write_bytecode = True
from ingest_harness import IS_CONTROL, run_case
from returning_backlog import check_backlog_audio

run_case(lambda: check_backlog_audio(partition_time=11, audio_duration=2 if IS_CONTROL else 4, is_encrypted=False))
