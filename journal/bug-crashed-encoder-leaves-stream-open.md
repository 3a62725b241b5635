# A stream stayed open although its standby had ended at the same frame

- **Found by** the model that ported the takeover tests to [candidates](candidate-uploads.md).
- **Symptom.** The input ends. The primary sends its last segment and then crashes or hangs, and the standby ends cleanly. Viewers wait until an operator ends the stream.
- **Cause.** An end has the time of its encoder's last frame, and the origin dropped it once the timeline had reached that time. With shared timestamps it always has.
- **Fix.** From command version 8 on, an end at the timeline's last shared timestamp stays held while the encoder on air is live or idle. That encoder's next segment or its own end replaces it. Otherwise it ends the stream.
  It is still dropped if the publisher on air is unreachable, because that can hold more of the input.
- **What remains.** Without shared timestamps, the stream ends only if the standby seems to end later. One that seems to end 1 s earlier uploads the same as one that was stopped 1 s before the primary crashed,
  and that primary can return. [Accepting such ends](bug-standby-ends-running-stream.md) has ended running streams. A single encoder's crash looks like its outage, which has no bound.
- **Tests.** `TestLockedStandbyEndsTheStreamOfAPrimaryThatFailsAtTheLastFrame`, and its twin `TestLockedStandbysEndYieldsToTheBacklogOfADisconnectedPrimary`.
  `TestUnlockedStandbyEndsTheStreamOfAPrimaryThatFailsAtTheLastFrame` is an expected failure.
