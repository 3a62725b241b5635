#!/usr/bin/env python3
"""VLC, mpv and GStreamer must continue when a successor takes their edge's service address in the middle of an fMP4 segment."""
import os
import re
import subprocess
import sys
import tempfile

with tempfile.TemporaryDirectory() as output_directory:
    trial = subprocess.run(["test/takeover/players.py", output_directory, "--container", "fmp4", "--phase", "transfer",
                            "--executable", os.environ["SPILLWAY_BINARY"], "--modules", os.environ["PLAYER_MODULES"]],
                           stdout=subprocess.PIPE, text=True, check=False)
print(trial.stdout)
if trial.returncode != 0:
    sys.exit(2)
stopped_players = re.findall(r"(vlc|mpv|gst\w*)=stopped", trial.stdout)
print("stopped players:", " ".join(stopped_players))
sys.exit(1 if stopped_players else 0)
