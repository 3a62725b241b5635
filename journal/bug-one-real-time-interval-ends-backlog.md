# One real-time interval made an encoder's backlog count as live

- **Found by** a model that tested the core independently.
- **Symptom.** After a stall, an encoder sent its backlog at twice real time, with one interval of a segment's duration. As a standby it repeated six segments at a takeover. As the primary, it made the takeover lose four without a gap.
- **Cause.** The first interval within 5% of real time discarded the whole delay.
- **Fix.** Such an interval does not count if the one before it was faster, and the encoder has caught up by half a target duration.
- **Cost.** A source that has skipped time and then sent a burst counts as live one segment later. Two real-time intervals in a row [still end a backlog](bug-takeover-misjudges-encoder-delay.md).
- **Test.** `TestOneRealTimeIntervalDoesNotEndABacklog`.
