# A replica's repair stops the replays of its region (open)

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
- **What remains.** Even one repair fills the link, and edges keep requesting a replay rendition that it cannot carry. A fix needs a rate below the link's, which only the shields can observe, and edges that lower a replay's rendition.
- **Test.** The script `replica_repair_starves_replay_of_its_region.py`, as an expected failure.
