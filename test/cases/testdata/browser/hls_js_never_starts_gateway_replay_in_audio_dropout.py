#!/usr/bin/env python3
"""Behind the gateway, hls.js must play a replay that starts in a dropout of separate fMP4 audio. With --control no audio is lost."""
from browser_harness import report_result, wait_until
from dropout_replay import DROPOUT_END_SECOND, start_dropout_replay

page = start_dropout_replay("hls.js")
has_played = wait_until(lambda: (page.get_sample().get("picture") or 0) >= DROPOUT_END_SECOND, 25)
page.print_record()
report_result(not has_played, f"the picture is at second {page.get_sample().get('picture')}, expected at least {DROPOUT_END_SECOND}")
