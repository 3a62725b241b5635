# A join in the second half got the end of the first

**Found by** a model that tested the clients independently.

**Symptom.** For about 3.4 s after a restart, `watch` played two old segments and exited.

**Cause.** A pause takes no media time, so the edge's and steering's searches for a start walked back across the end.

**Fix.** The edge stops at the stream's first entry, and steering sends no first part until the new stream is old enough.

**Cost.** Those viewers start with less buffer, as at the start of a channel.

**Tests.** `TestLiveStartIsInTheNewestStream`, `TestFirstPartIsNeverOfAnEarlierStream`.
