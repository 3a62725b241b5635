#!/usr/bin/env python3
"""Quality must fall instead of stalling, and viewers must stay on healthy edges.

60 native viewers share one link of 50 Mbit/s with a drop-tail queue of 100 ms. The lowest rendition for all of them takes 26 Mbit/s.
No node is faulty. The 40 s from 15 s after the last join are judged.
Exit status: 1 if playback is frozen for over 1% of that time, 0 otherwise, 2 if the set-up failed. --control sets MaxBitrate to the lowest rendition.
"""
import collections
from deployment import *
from checker import Checker

VIEWER_COUNT, JUDGED_SECONDS = 60, 40
deployment = Deployment(shield_count=1, edge_count=3)
deployment.start_nodes()
deployment.start_publisher("--channel", "final", "--history", "8s")
deployment.limit_host_rate("shared", "50mbit", is_symmetric=False)
deployment.delay_host("shared", 10)
time.sleep(2)
deployment.start_viewers("live", VIEWER_COUNT, "-ramp", "10s", "-max-bitrate", 400000, "-limit-fraction", int("--control" in sys.argv), host="shared")
time.sleep(25)
start_time = time.time()
time.sleep(JUDGED_SECONDS)
deployment.stop_viewers()
checker = Checker(deployment.directory)
events = [event for events in checker.sessions.values() for event in events if event["time"] > start_time]
frozen_share = sum(event.get("stall", 0) for event in events) / VIEWER_COUNT / JUDGED_SECONDS
print("segments by bitrate:", sorted(collections.Counter(event["bitrate"] for event in events if event["kind"] == "segment").items()))
print("largest scheduling delay:", max((event["delay"] for events in checker.scheduler_delays for event in events), default=0))
print(f"{'BUG' if frozen_share > 0.01 else 'OK'}: playback was frozen for {frozen_share:.1%} of the time; {len({event['viewer'] for event in events if event.get('stall')})} of {VIEWER_COUNT} viewers froze, "
      f"{sum(event['last'] - event['sequence'] + 1 for event in events if event['kind'] == 'skip')} segments were skipped, "
      f"{sum(event['kind'] == 'edge' for event in events)} moves left a healthy edge, and {sum(event['kind'] == 'transport' for event in events)} changes of transport")
sys.exit(int(frozen_share > 0.01))
