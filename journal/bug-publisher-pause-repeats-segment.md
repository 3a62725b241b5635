# A long pause of a publisher with two encoders repeats a segment (a limit)

- **Found by** the model that wrote [the selection](origin-selection.md).
- **Symptom.** Two unlocked encoders share a publisher, which pauses for over 10 s. The standby's last segment goes on air, and repeats up to one segment.
- **Cause.** That is the documented takeover: saved media waits at most 10 s for a silent publisher, and the origin cannot cut a segment.
- **Failed attempts.** Waiting 1 minute broke that bound in 59 of 8,000 seeds of `TestRandomBroadcasts`. A second attempt waited only if the standby held one segment, which overlapped the timeline.
  It removed the repeat, and broke the bound in 113 of 10,000 seeds of today's test. Neither is in the product.
- **Why no rule keeps both.** For the first 10 s, the origin has the same log for a paused publisher as for one that has died with its encoders. In the second run the held segment has the channel's last frames, which must go on air by then.
  With shared timestamps the standby's segment is covered exactly, and nothing repeats.
- **Test.** `TestLongPauseOfACommonPublisherRepeatsNothing` is an expected failure.
