#!/usr/bin/env python3
"""Behind the gateway, Shaka Player must play through a splice if fMP4 audio becomes 1.5 s late after its join. With --control it stays on time."""
from late_audio_splice import report_steps_at_splice

report_steps_at_splice("shaka", join_sequence=4)
