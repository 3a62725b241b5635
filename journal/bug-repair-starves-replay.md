# A replica's repair stops the replays of its region

- **Found by** a model that tested the core independently.
- **Symptom.** A region has one replica and 50 Mbit/s from the other two. While that replica repairs an empty disk, three replay viewers get 2 or 3 of 15 segments.
- **Cause.** 16 concurrent repairs leave a live fetch a seventeenth of the link. One is then nearly always overdue, so the shields refuse all replay.
- **Failed attempts.** Each ran once, on a loaded machine.

  | Concurrent repairs | Segments of 15 for each viewer |
  |---|---|
  | 1 | 7 |
  | 2 | 6 to 8 |
  | From 2 to 16, halved while their mean duration exceeds three times the shortest and 250 ms | 5 |

  The last also rebuilt a window of 5 minutes on one machine at 345, 521 and 349 MB/s, against 624, 568 and 418 in alternating runs, so it was not kept.
- **Fix.** Even one repair fills the link, so fewer repairs did not suffice. Edges now also lower a replay's rendition, and an overdue live fetch no longer refuses the lowest.
  Without that last rule, one of three runs still had 8 of 15 segments. Repairs share [the limit of replays](bug-background-transfers-delay-live.md), which leaves transfers of under 450 ms alone.
- **Tests.** `TestRepairsKeepToTheirLimit`, `TestLowestRenditionIsReplayedWhileALiveFetchIsSlow` and the script `replica_repair_starves_replay_of_its_region.py`.
