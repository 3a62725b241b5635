# A few viewers without an edge raised no alarm

- **Found by** a model that tested the fix independently.
- **How it showed.** A lower `max_viewers` froze 2 of 300 viewers, and `status` said "300 viewers are playing smoothly". Before they stopped counting as waiting, it raised a critical alarm.
- **Cause.** They now counted only as frozen, and that alarm needs 5% of the audience.
- **Fix.** One app, or three HLS players, without an edge raise it.
- **Cost.** None.
- **Test.** `TestFewViewersWithoutAnEdgeRaiseAnAlarm`
