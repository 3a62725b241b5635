# A locked standby on the primary's publisher was taken for its replacement

- **Found by** a model that tested the core independently, on real processes. 0.6.0 does not have it.
- **Symptom.** Two locked encoders share a publisher. The primary stops and is back 2 s later, and a standby that is 12 s behind starts 4 s after that. A takeover in the next 30 s repeated 14 s.
  If the standby started before the primary's return, a takeover omitted up to 12 s, and a restart of the publisher repeated up to seven segments.
- **Cause.** An encoder that begins before the end of the one that it replaces has another input. `findStoppedPredecessor` took whichever session had stopped last on the publisher for the replaced one, so the standby got an input of its own.
- **Fix.** Three rules from command version 9 on. Older commands keep their outcomes.

| Case | Rule |
|---|---|
| The primary returns, and then the standby starts | A session that a later one has continued is no predecessor (`hasSuccessor`). |
| The standby starts, goes on air, and then the primary returns | The primary gets the offset on air, as `rejoinInput` does for a stream's first timestamps (`isStandbyOnAir`). The standby's first segments [have then been repeats](bug-early-restart-misaligns-locked-encoders.md). |
| The standby restarts after the primary has stopped | A session whose timestamps and delay the new one continues takes precedence (`continuesWithEqualDelay`). |

- **Tests.** `internal/origin/timeline/common_publisher_test.go` has one for each rule, which fails without the fix, and one for a real change of input. The finder's scripts had 2 of 12, 4 of 32 and 4 of 20 wrong channels before, and none after.

## Cost

A throwaway model ran 3,000 seeds of two encoders on one publisher, up to 14 s apart, which restart after 1 to 25 segments. A fifth of the seeds have a third encoder on another publisher.
In its second form, the input's timestamps also step back once by 4 to 28 s, which no receiver can tell from a standby's delay. A seed is wrong if it repeats a frame or misreports a missed one.

| Rules | One input: wrong (newly) | Step back: wrong (newly) | Step back: a frame discarded (newly) |
|---|---|---|---|
| Version 8 | 1,113 | 1,527 | 206 |
| `hasSuccessor` alone | 1,020 (16) | 1,487 (47) | 225 (43) |
| With `continuesWithEqualDelay` | 750 (0) | 1,275 (43) | 197 (36) |
| **All three** | 750 (0) | 1,224 (46) | 186 (53) |

With one input, no rule set discarded a frame. After a step back, fewer seeds discard frames than before, but not the same ones: a misaligned session had kept copies of frames whose timestamps now count as equal.
The 750 were not classified. Two documented rules remain that give a delayed standby another input: it starts when the primary has stopped and not yet returned, or it restarts when all others are idle.

A model that tested the fix ran 20 of the newly lossy schedules on real processes. Of its 24 channels, 15 lost one to three segments only with the fix, and none without the step. 0.6.0 lost the same segments in the three that it ran.
The fix stays, because the old bug needed no step, and fewer seeds lose frames now. `TestStandbyKeepsItsSegmentsWhenBothEncodersRestartAtAStepBack` is an expected failure.

These rules joined version 9 before its release, as later rules had joined version 8. A log of an intermediate commit with either version can therefore replay with other outcomes, as two models that tested upgrades have shown. Logs of 0.6.0 and a8242942 replayed unchanged.
