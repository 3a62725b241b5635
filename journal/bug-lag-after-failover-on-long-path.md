# A jump is late after a failover on a long path

**Found by** a model that simulated slow links. **It is open.**

**Symptom.** At 700 kbit/s, a round trip of 600 ms and 8% loss, 21 of 200 viewers stay over the lag limit for more than 500 ms after they have attached to another edge.

**Cause.** The viewer must resume at its next segment, so it holds skips while that segment is on its way. On such a link the transfer can outlast the lag limit.

**Failed attempt.** With a hold of 450 ms no jump was late, but 88 of the 200 skipped their next segment, where none had. That breaks the other promise four times as often, and loses media.

**Not built.** A jump to a position inside the segment that has not arrived would satisfy the check. It would show no frame sooner, and every application would have to handle it.

**Test.** `TestFailoverOnALongPathStaysWithinLagLimit` is expected to fail.
