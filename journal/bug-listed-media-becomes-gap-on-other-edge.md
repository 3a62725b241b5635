# Another edge marks as a gap what a built-in player was listed as media (open)

**Found by** a model that tested the stock players independently.

**Symptom.** A slow backlog follows a publisher's pause. The player is listed its first entry as media, moves, and the next edge lists that entry as a gap.

**Cause.** Whether an entry is skipped depends on the entries after it. A session keeps its first decision, and no request tells another edge what that was.

| Option | Why it was not built |
|---|---|
| No gaps for a viewer that has moved | The gaps that it was listed would become media, which is a change too. |
| Decide from the entry and earlier ones only | The end of a backlog is not known then, so a stream that resumes late without a backlog would lose its first segments. |
| Withhold a backlog until its end | A slow one would freeze the player for its whole length. |

**Test.** `TestAnotherEdgeKeepsTheMediaThatABuiltInPlayerWasListed` is expected to fail.
