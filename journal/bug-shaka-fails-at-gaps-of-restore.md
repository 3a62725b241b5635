# A replay in Shaka Player fails at the gaps of a restore (open)

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** With MPEG-TS, separate audio and 20 s of gaps, 0 to 2 of 8 players reported error 1011 as critical. In one run, 2 of 4 froze without an error. None failed without the restore.
- **Cause.** Unknown. It may be that of [the error at reserved gaps](bug-shaka-fails-at-reserved-gaps.md). No fix has been tried.
- **Not reproduced behind a plain server.** Ten gaps in all playlists stopped none of 72 players there: with an ended playlist, a growing one, and one that took up to 0.4 s to load. Behind an edge, 1 of 24 had the error, 2.6 s after its start.
  The guess, from its source, was a change of variant during the error's back-off, after which the new variant has no index yet.
- **Test.** `shaka_replay_freezes_at_gaps_of_restore`, which is intermittent.
