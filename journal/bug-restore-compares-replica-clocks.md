# After a restore, the selection compared the wall clocks of two replicas

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** All replicas are restored, and the encoders have shared timestamps. With the new leader's clock 120 s behind the old one's, an encoder that had restarted at timestamp 0 stayed off air for 38 s, and 40 s of it were only missed media.
  With that clock 60 s ahead, a standby that was 13 s behind repeated 14 s.
- **Cause.** [The skip of the lost timestamps](bug-restore-holds-restarted-encoder-off-air.md) needs the age of the last lost entry. `saveCandidate` subtracts that entry's `SavedAt` from the upload's, and each was the wall clock of the replica that proposed it.
- **Fix.** Until the first entry after a loss, a proposer dates an upload by the earliest replica's clock that has passed the lost entry's `SavedAt`. Only the proposer changes, so stored logs keep their outcomes.
  On real processes, both cases then played each segment once, and the first save followed the election by 4.2 and 5.0 s, against 5.0 s with equal clocks.
- **Rejected on paper.**

  | Option | Why not |
  |---|---|
  | A shield or spool measures the age, and the state keeps it in the origin's time | It is exact, but needs a new version of the commands and the data directory. |
  | Convert the lost entry's `SavedAt` to the leader's clock | In a shield's report it identifies the entry, so an ordinary election would take saved entries for lost. |
  | Omit the timestamp if its save lies in the future | A delayed standby then repeats the lost time. |

- **Test.** `TestRestoreNeedsNoAgreementOfTheReplicasClocks`.

## What remains

Nothing names the replica that has dated the lost entry. If another one's clock is behind it by less than the downtime, the age is too short by that difference.
A restarted input then counts as a delayed standby if the lost one had run for less than that difference plus 30 s. The fix adds this case if the proposer is the same as before the restore.
`TestRestoreIgnoresAClockThatIsBehindByLessThanTheDowntime` is an expected failure. A clock that is set during the downtime also still changes the age.
