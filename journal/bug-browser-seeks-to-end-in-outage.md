# The page had no picture after it resumed during an encoder's outage

**Found by** a model that tested the page independently, once. It showed in 4 of 4 pages that were paused over WebTransport, and resumed 4 to 12 s into an outage.

**Symptom.** The element stayed in its seek until the encoder returned. With `max_sessions`, a resumption has a new engine, which then had no frame or an old one.

**Cause.** The viewer's playhead had frozen at the end of the last segment, and the picture jumped to exactly that time, which has no frame.

**Fix.** A jump to a frozen playhead lands 0.5 s before the end of the playlist, unless it passes a skip. All 4 pages then showed the last picture.

**Test.** In web/test: "the picture follows a playhead that has frozen at the end up to its last frames", and the two cases after it.
