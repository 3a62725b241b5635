# A stream stays open although its standby has ended at the same frame

- **Found by** the model that ported the takeover tests to [candidates](candidate-uploads.md).
- **Symptom.** The input ends. The primary sends its last segment and then crashes or hangs, and the standby ends cleanly. Viewers wait until an operator ends the stream.
- **Cause.** An end has the time of its encoder's last frame, and the origin drops it once the timeline has reached that time. With shared timestamps it always has.
- **Failed fix.** An end at the timeline's last shared timestamp ended the stream once the encoder on air was idle. That [ended running streams](bug-standby-end-in-pause-ends-stream.md), and was undone:
  the origin has the same log if the input pauses and the standby is stopped then. A longer wait only moves the fault to longer pauses.
- **Unlocked encoders.** Without shared timestamps, the stream ends only if the standby seems to end later. One that seems to end 1 s earlier uploads the same as one that was stopped 1 s before the primary crashed,
  and that primary can return. [Accepting such ends](bug-standby-ends-running-stream.md) has ended running streams. A single encoder's crash looks like its outage, which has no bound.
- **Tests.** `TestLockedStandbyEndsTheStreamOfAPrimaryThatFailsAtTheLastFrame` and `TestUnlockedStandbyEndsTheStreamOfAPrimaryThatFailsAtTheLastFrame` are expected failures, as is `TestStandbyEndsTheStreamOfAFailedPrimary` for a standby that has stopped earlier.
  Their twins are `TestLockedStandbysEndInAPauseOfTheInputLeavesTheStreamOpen` and `TestLockedStandbysEndYieldsToTheBacklogOfADisconnectedPrimary`.
