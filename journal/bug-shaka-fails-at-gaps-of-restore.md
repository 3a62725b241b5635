# A replay in Shaka Player fails at the gaps of a restore (open)

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** With MPEG-TS, separate audio and 20 s of gaps, 0 to 2 of 8 players reported error 1011 as critical. In one run, 2 of 4 froze without an error. None failed without the restore.
- **Cause.** Unknown. It may be that of [the error at reserved gaps](bug-shaka-fails-at-reserved-gaps.md). No fix has been tried.
- **Test.** `shaka_replay_freezes_at_gaps_of_restore`, which is intermittent.
