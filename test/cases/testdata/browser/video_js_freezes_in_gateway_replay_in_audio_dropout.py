#!/usr/bin/env python3
"""Behind the gateway, video.js must not freeze in a replay that starts in a dropout of separate fMP4 audio. With --control no audio is lost."""
from browser_harness import report_result
from dropout_replay import DROPOUT_END_SECOND, start_dropout_replay

page = start_dropout_replay("video.js")
page.wait_for_picture(DROPOUT_END_SECOND + 2, 30)
page.print_record()
freeze = page.get_longest_freeze()
report_result(freeze > 3, f"the longest wait for a picture is {freeze} s")
