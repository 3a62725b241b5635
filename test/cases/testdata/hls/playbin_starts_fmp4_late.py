#!/usr/bin/env python3
"""GStreamer's playbin must show the first picture of fMP4 with separate audio within MAX_START_SECONDS. --control uses playbin3."""
import json
import os
import subprocess
import sys

from hls_harness import IS_CONTROL, Deployment, Encoder, encode_media, report_result

MAX_START_SECONDS = 5
# The mount that makes the deployment's authority trusted is private to the player's mount namespace.
TRUST_COMMAND = ["unshare", "--mount", "sh", "-c", 'mount --bind secrets/ca.crt /etc/ssl/certs/ca-certificates.crt && exec "$@"', "sh"]

deployment = Deployment(edge_counts=(1,))
deployment.start_ingest()
# The first use of GStreamer builds its plugin registry, which must not count as start time.
subprocess.run(["gst-inspect-1.0", "playbin"], check=True, capture_output=True)
Encoder(deployment, encode_media("media", 70, languages=("en",))).start_push(history_count=8)
deployment.wait_for_sequence(9)
deployment.start_process("player", [*TRUST_COMMAND, sys.executable, os.environ["HLS_CHECKOUT"] + "/test/cases/testdata/regressions/lib/players.py",
                                    "playbin3" if IS_CONTROL else "playbin", "25", deployment.get_join_url(), "result.json"]).wait()
with open("result.json") as result_file:
    result = json.load(result_file)
if result["has_exited"]:
    raise RuntimeError(f"the player has exited: {result}")
report_result(result["start_ms"] > 1000 * MAX_START_SECONDS, f"the first picture took {result['start_ms']} ms, expected at most {MAX_START_SECONDS} s")
