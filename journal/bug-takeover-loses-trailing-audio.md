# A backup encoder's takeover lost trailing audio

- **Found by** the model that fixed [takeovers near a splice](bug-takeover-after-splice-loses-audio.md).
- **Symptom.** With separate audio 3 s behind its video, one audio file was missing after each takeover.
- **Cause.** The backup began at the end of the failed encoder's video, although that encoder's audio had ended earlier.
- **Fix.** The backup begins with its segment during which that audio has ended, and its segments are held for as long. A paused audio track does not count.
- **Cost.** The video that had no audio is repeated, in addition to at most one segment, and viewers are further behind by as much.
- **Not built.** The backup's audio cannot accompany the failed encoder's video: their timestamps are not comparable, and encrypted files cannot be retimed.
- **Test.** `TestTakeoverLosesNoAudioThatTrailsByASegment`.
