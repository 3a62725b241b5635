# A backup's whole backlog went on air after a pause

- **Found by** a model that tested the publisher independently.
- **Symptom.** An encoder and its backup both ended while their publisher was paused for 8 s. Up to three segments were broadcast twice. In another order of the backlog, the backup's last segments were lost although the first encoder had not sent them.
- **Cause.** A takeover began with the first segment that had arrived after the last one on air, and a backlog arrives in any order.
- **Fix.** A segment in the backlog gets the time at which it was due by its encoder's pace before the pause. A takeover compares those times.
- **Failed attempt.** The times were first kept per pause. The silence after both encoders had ended counted as a second pause, which replaced them. Each segment now keeps its own.
- **Cost.** None.
- **Test.** `TestTakeoverInThePauseOfAPublisherRepeatsOneSegment`.
