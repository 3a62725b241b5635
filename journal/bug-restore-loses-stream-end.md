# A restore turned a stream's end into a gap

**Found by** a model that tested the operator's tools independently.

**Symptom.** Replays never ended, and playlists lost `EXT-X-ENDLIST`.

**Cause.** Shields and spools did not report the end.

**Fix.** A channel's status has the sequence number of its latest end, and that gap ends the stream.

**Cost.** One optional field. Earlier ends within one loss stay gaps.

**Tests.** `TestLossKeepsTheEndOfAStream`.
