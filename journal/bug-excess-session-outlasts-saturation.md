# On a saturated machine, an excess session was not denied within a minute (traced, open)

- **Found by** a loaded run of `TestSessionLimitEndsTheExcessAndSparesAFailover`, 1 of 22, which left no log. [Two earlier causes](session-limit.md#which-session-is-the-newest) ended the owner instead, and are fixed.
- **Reproduction.** Three replicas, a shield, three steering nodes and three edges ran on two cores, beside busy loops at nice -10. One steering node was dead, and one edge restarted.
  Eight accounts with a limit of 1 each had an owner and a later HLS viewer, which took the next pathway after any error. Each cell is one run. From 56 to 100 loops, both versions ran at once.

| Busy loops | Seconds until all pathways denied the later viewer, 0.6.0 | With the fixes of rights |
|---|---|---|
| 30 | 8 to 11 | Not run |
| 56 | 7 to 20 | 10 to 15 |
| 76 | 12 to 23 | 10 to 19 |
| 100 | None of 8 in 70 s | 27 to 53 |
| 120 | None of 8 in 70 s | Not run |

No owner was ended in any run. The runs are too few to compare the versions.

- **Cause.** The starved nodes did not deliver the stream. With 100 loops, a viewer that was never denied got 2 to 9 of the 35 segments, with repeated gaps of 8 to 15 s. With 120, it got 2 or 3.
  A gap of over 7 s begins a new interval, and a verdict needs intervals of both viewers that overlap for over 5 s. Those that were denied late had likewise had such gaps first.
- **Why it stays.** To the count, such a viewer is one that pauses, and [continuing an interval across a pause](bug-session-limit-is-evaded.md) ended honest viewers. The 15 s hold for sessions that get their segments.
- **Test.** `TestViewerThatPausesBetweenDownloadsIsDenied`, which is expected to fail, has these gaps on simulated time.
