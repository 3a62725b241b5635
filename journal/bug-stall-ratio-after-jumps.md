# Viewers counted as stalled for minutes after a jump

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** `status` gave a stall ratio of 100% while the viewers played.
- **Cause.** The limit of 1 s per second carried the whole excess of a report forward. The same held for skipped segments.
- **Fix.** A counter carries at most 3 s of excess.
- **Cost.** The metrics count less than a long jump has skipped. The session log keeps the full count of segments.
- **Test.** `TestSkippedMediaStopsCountingSoonAfterTheJump`
