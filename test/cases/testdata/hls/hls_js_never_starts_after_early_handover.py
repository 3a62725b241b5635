#!/usr/bin/env python3
"""hls.js must start although its first segment arrives after the time at which the start pathway usually ends.

The page delays that segment by 3 s, or until the pathway changes, and each edge's playlist by 0.5 s. --control omits the delays.
"""
import time
from hls_harness import *

DELAY_SCRIPT = """window.XMLHttpRequest = class extends XMLHttpRequest {
  open(method, url, isAsync) { this.url = url; super.open(method, url, isAsync); }
  send() {
    let isSent = false;
    const sendOnce = () => { if (!isSent) super.send(); isSent = true; };
    if (/\\/\\d+\\/\\d+\\.ts/.test(this.url) && !window.hasDelayedSegment) {
      window.hasDelayedSegment = true;
      player.once(Hls.Events.LEVELS_UPDATED, sendOnce);
      setTimeout(sendOnce, 3000);
    } else {
      setTimeout(sendOnce, /127\\.0\\.1\\..*live\\.m3u8/.test(this.url) ? 500 : 0);
    }
  }
}"""

deployment = Deployment(needs_players=True)
deployment.start_ingest()
Encoder(deployment, encode_media("media", 60, "mpegts", languages=("en",))).start_push(history_count=6)
deployment.wait_for_sequence(6)
player = Player(Browser(deployment), "hls.js")
if not IS_CONTROL:
    player.evaluate_expression(DELAY_SCRIPT)
player.start_playback(deployment.get_join_url())
deadline = time.time() + 25
while time.time() < deadline and not (player.list_playing_samples() and deployment.find_edge_name(player.get_segment_url())):
    time.sleep(0.5)
has_started, edge_name = bool(player.list_playing_samples()), deployment.find_edge_name(player.get_segment_url())
report_result(not has_started or not edge_name, f"has_started is {has_started}, and the latest segment's edge {edge_name}; errors: {player.list_errors()}")
