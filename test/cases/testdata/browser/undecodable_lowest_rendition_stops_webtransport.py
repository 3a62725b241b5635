#!/usr/bin/env python3
"""The lowest rendition is H.265, for which this Chromium has no decoder, and the higher one is H.264. A viewer that prefers WebTransport
must play the H.264 rendition over either transport. --control: the viewer plays over HLS."""
from browser_harness import *

deployment = Deployment(edge_counts=(1,))
encode_media("media", 40, arguments=("-c:v:0", "libx265", "-x265-params", "log-level=0:open-gop=0:keyint=20:min-keyint=20", "-tag:v:0", "hvc1"))
page = Page(Browser(deployment))
Encoder(deployment, "media").start_push(history_count=4)
deployment.wait_for_sequence(5)
page.start_player(transport="hls" if IS_CONTROL else "webtransport")
has_picture = wait_until(lambda: (page.get_sample().get("picture") or 0) >= 16, 20)
page.print_record()
report_result(not has_picture, f"the state is {page.get_sample()['state']}, and the error is {page.get_sample().get('error')}")
