# After a restore, the selection compares the wall clocks of two replicas

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** All replicas are restored, and the encoders have shared timestamps. With the new leader's clock 120 s behind the old one's, an encoder that had restarted at timestamp 0 stayed off air for 38 s, and 40 s of it were only missed media.
  With that clock 60 s ahead, a standby that was 13 s behind repeated 14 s.
- **Cause.** [The skip of the lost timestamps](bug-restore-holds-restarted-encoder-off-air.md) needs the age of the last lost entry. `saveCandidate` subtracts that entry's `SavedAt` from the upload's, and each is the wall clock of the replica that proposed it.
- **Open.** The restored log has no reading of the origin's time for that entry, nor the name of its proposer. A shield or spool would have to measure the age, and the state would keep it in the origin's time.
  That changes the commands and the data directory, which this release does not do.
- **Rejected on paper.** These need no new format, because only the proposer changes:

  | Option | Why not |
  |---|---|
  | Convert the entry's `SavedAt` to the leader's clock | In a shield's report it identifies the entry, so an ordinary election would take saved entries for lost. |
  | Omit the timestamp if its save lies in the future | A delayed standby then repeats the lost time under that clock, which it does not today. |
  | Raise the upload's `SavedAt` to that entry's | The age is then wrong by the origin's downtime instead, and a clock that is ahead still causes the repeat. |

- **Test.** `TestRestoreNeedsNoAgreementOfTheReplicasClocks` is an expected failure.
