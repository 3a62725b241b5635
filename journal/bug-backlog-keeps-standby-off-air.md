# An end or gaps in a backlog replaced a standby's segments

- **Found by** a model that tested the publisher independently.
- **Symptom.** After an outage of the origin, the primary saved its end, or the gaps of its full spool, although the standby had the segments.
- **Cause.** The lease stands still without a leader, and the backlog renewed it.
- **Fix.** Before such an entry, the publisher lets its lease end and waits 1.5 s more.
- **Cost.** Without a standby, the channel waits 1.5 segment durations and 2.5 s there, at most once a minute.
- **Test.** `TestStandbyReplacesTheEndOrTheGapsOfABacklog`.
