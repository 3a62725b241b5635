#!/usr/bin/env python3
"""A viewer plays over WebTransport with a valid token, and the application's token server then fails. The viewer must play the channel's next stream.
--control: the viewer plays over HLS."""
from browser_harness import *

deployment = Deployment(edge_counts=(1,))
encode_media("first", 40, bitrates=("100k",)), encode_media("second", 40, first_second=1000, bitrates=("100k",))
browser = Browser(deployment)
page, transport = Page(browser), "hls" if IS_CONTROL else "webtransport"
encoder = Encoder(deployment, "first").start_push(history_count=4)
deployment.wait_for_sequence(4)
script_options = "getToken: (protocol) => window.hasTokenOutage ? Promise.reject(new Error('the token server is unreachable')) : fetchToken(protocol)"
page.start_player(script_options, transport=transport).wait_for_playback(transport)
time.sleep(3)
page.run_action("window.hasTokenOutage = true")
encoder.end_stream()
time.sleep(8)
Encoder(deployment, "second").start_push()
has_picture = wait_until(lambda: (page.get_sample()["picture"] or 0) >= 1004, 20)
page.print_record()
report_result(not has_picture, f"the state is {page.get_sample()['state']}, and the picture is {page.get_sample()['picture']}")
