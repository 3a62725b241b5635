#!/usr/bin/env python3
"""Nobody may be told that a saved segment is missing.

Both files of one segment arrive about 9 s late. Just before, one native viewer replays that entry, and is rightly told of a gap.
After the late save, a new native viewer starts a replay at that entry every 5 s.
Exit status: 1 if one is told of a gap 5 s or more after the save, 0 otherwise, 2 if the set-up failed. --control leaves out the first viewer.
"""
from late_rendition import *


def replay_entry(group):
    test.deployment.start_viewers(group, 1, "-start-sequence", test.sequence)

    def find_event():
        return next((event for event in read_json_lines(f"{group}.viewers") if event.get("sequence") == test.sequence), None)

    wait_until(find_event, 4)
    test.deployment.stop_viewers()
    return find_event().get("cause", "segment")


test = LateRenditionTest(r"/\d/10\.ts$", False)
if "--control" not in sys.argv:
    print("before the save:", replay_entry("first"))
test.save_held_files()
save_time, gap_ages = time.time(), []
for age in range(5, 40, 5):
    time.sleep(max(0, save_time + age - time.time()))
    result = replay_entry(f"after{age}")
    print(f"{age} s after the save: {result}")
    gap_ages += [age] * (result == "gap")
print(f"BUG: new replays were told that saved segment {test.sequence} is a gap {gap_ages} s after its acknowledgement" if gap_ages else "OK: every replay got the saved segment")
sys.exit(int(bool(gap_ages)))
