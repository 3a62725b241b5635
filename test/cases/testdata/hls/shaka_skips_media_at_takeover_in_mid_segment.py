#!/usr/bin/env python3
"""Shaka Player must show every picture when a successor takes its edge's service address in the middle of an MPEG-TS segment."""
import os
import re
import subprocess
import sys
import tempfile

with tempfile.TemporaryDirectory() as output_directory:
    trial = subprocess.run(["test/takeover/players.py", output_directory, "--container", "mpegts", "--phase", "transfer",
                            "--executable", os.environ["SPILLWAY_BINARY"], "--modules", os.environ["PLAYER_MODULES"]],
                           stdout=subprocess.PIPE, text=True, check=False)
print(trial.stdout)
outcome = re.search(r"shaka=\d\S*", trial.stdout)
if trial.returncode != 0 or not outcome:
    sys.exit(2)
print("longest freeze and defects:", outcome[0])
sys.exit(1 if "lost=" in outcome[0] else 0)
