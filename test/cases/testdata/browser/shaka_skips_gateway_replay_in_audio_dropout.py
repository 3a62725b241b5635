#!/usr/bin/env python3
"""Behind the gateway, Shaka Player must neither skip nor repeat part of a replay that starts in a dropout of separate fMP4 audio. With --control no audio is lost."""
from browser_harness import report_result
from dropout_replay import DROPOUT_END_SECOND, DROPOUT_START_SECOND, start_dropout_replay

page = start_dropout_replay("shaka")
page.wait_for_picture(DROPOUT_END_SECOND + 8, 40)
page.print_record()
pictures = [DROPOUT_START_SECOND] + [sample["picture"] for sample in page.list_samples() if sample["picture"]]
steps = [(before, after) for before, after in zip(pictures, pictures[1:]) if abs(after - before) > 2]
report_result(bool(steps), f"the picture's steps of over 2 s are {steps}")
