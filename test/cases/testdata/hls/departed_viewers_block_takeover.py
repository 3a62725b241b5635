#!/usr/bin/env python3
"""Survivors that are 90% full after two deaths must admit the dead edges' viewers. With --control, no viewer leaves or is replaced."""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """\
duration: 36s
hls_platform_share: 60%
regions: [{name: north, shields: 2, edges: [{count: 5, capacity: 400Mbps, max_viewers: 60}]}]
channels: [{name: final, renditions: [336kbps, 936kbps]}]
links: [{name: broadband, share: 100%, hls_share: 67%, bandwidth: 20Mbps..50Mbps, rtt: 15ms..40ms}]
audience: [{viewers: {0s: 20, 8s: 162}, mean_session_duration: 20s}]
faults:
  - {at: 18s, action: pause, role: edge, count: 1, select: busiest, duration: 16s}
  - {at: 19s, action: kill, role: edge, count: 1}
"""

with tempfile.TemporaryDirectory() as output_directory:
    Path(output_directory, "scenario.yaml").write_text(SCENARIO.replace(", mean_session_duration: 20s", "") if "--control" in sys.argv else SCENARIO)
    output = subprocess.run([os.environ["SPILLWAY_BINARY"], "bench", "scenario.yaml", "--service-addresses", "--output-directory", "output"],
                            cwd=output_directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
print(output)
if "\nfailover " not in output:
    sys.exit(2)
refusal_count = output.count("refused true")
print(f"the report lists {refusal_count} viewers that were refused after they lost their edge")
sys.exit(1 if refusal_count else 0)
