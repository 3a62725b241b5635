# A DASH replay that started after a stream's last segment got status 503

**Found by** a model that tested the stock players independently.

**Symptom.** On an ended stream, `replay=1ms` never played. Nor could any replay that started in gaps before the end.

**Cause.** Its clip had only the entry that ends the stream, and an MPD needs a segment. An HLS playlist lists the whole stream.

**Fix.** Steering starts such a clip at the stream's last picture, if that is among the pushed entries. An edge could extend the clip too, but its name would then lead into the next stream once that began.

**Test.** `TestDASHReplayOfAnEndedStreamHasItsLastSegment`.
