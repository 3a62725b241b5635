# A standby's frames from before a stream's first picture were discarded

- **Found by** the model that wrote [the proofs](bug-estimates-discard-media.md), as their one exception.
- **Symptom.** An unlocked standby has 6.3 s more delay than the primary, and begins two segments earlier in the source. Both got status 200, and were neither in the channel nor among its copies.
- **Cause.** `evaluateProof` took a stream's first picture for the start of all media. By arrival times the two segments lie after it, so they counted as proven.
- **Fix.** From command version 8 on, a stream's start is a break like any other: a proof needs 30 s on air before the segment.
- **Rejected.** Keeping only a standby's first few segments. Its delay is invisible, so any of those in the first 30 s can precede the first picture.
- **Cost.** An unlocked standby that runs from a stream's start leaves up to 30 s of copies for the retention, which is 64 MB on each replica at 17 Mbit/s. They raise no alarm. A locked standby leaves none.
- **Tests.** `TestStandbysFramesFromBeforeTheFirstPictureAreKept`. The oracles of `TestRandomBroadcasts`, `TestRandomChangesOfTheSource` and `TestRandomEncoders` have lost that exemption, and permit no discarded frame.
