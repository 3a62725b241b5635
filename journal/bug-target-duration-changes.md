# A long segment changes the target duration (a limit)

**Found by** a model that compared the playlists with RFC 8216.

**Symptom.** `EXT-X-TARGETDURATION` rises while a playlist has a segment that is longer than the channel's target.

**Why no playlist is right.** The RFC requires both that the target never changes, and that no segment exceeds it. Ingest splits a long segment where it can, so
those that remain are encrypted or lack a key frame. Their length is unknown when the first playlist is sent:
two encoders can upload the same until one omits a keyframe, so both get the same target, which one of them then exceeds.

| Option | Result |
|---|---|
| Keep the target | Breaks the other rule, which was [a bug of its own](bug-audio-exceeds-target-duration.md). |
| State the largest possible target, 30 s | Players reload every 30 s, far beyond the lag limit. |
| List byte ranges | They have no key frames, and [change the numbering](bug-start-pathway-numbering.md). |
| List gaps | Loses intact media that 0.5.1 carried, and [that was a bug too](bug-longer-encrypted-segments.md). |
| End the playlist before it | Stops every stock player. |

An operator avoids the change with a `--segment-duration` that covers the encoder's longest segment.

**Test.** `TestTargetDurationNeverChanges`, which is expected to fail.
