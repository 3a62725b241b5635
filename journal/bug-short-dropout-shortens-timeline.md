# A short video dropout shortened the timeline

**Found by** a model that tested the core independently, with ffmpeg after a publisher's outage.

**Symptom.** A segment listed with 2.88 s lasted 2 s in the replay, without a gap. Later dates were early by the sum, and audio files overlapped.

**Cause.** `addParts` truncates a part that is too long for an entry, and leaves the rest to `bridgeJump`. That ignored every jump under half a target duration.

**Fix.** The rest of a truncated part becomes a gap whatever its length. Truncating further, so that the rest reaches half a target duration, would have listed less than the frames last.

**Cost.** A gap can be as short as a quarter of a segment.

**Test.** `TestDropoutAtKeyframeKeepsItsDuration`, which failed for dropouts of 0.5 to 0.9 s.
