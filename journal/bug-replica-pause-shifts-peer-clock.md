# After a replica's pause, a standby discarded its backlog

- **Found by** a model that tested the publisher independently.
- **Symptom.** A replica was paused for 9 s while a peer and the primary publisher crashed. Every segment of that outage was lost.
- **Cause.** The replica took the delay of the dead peer's buffered messages for its clock offset, and reported the last save as new.
- **Fix.** An offset falls only after 5 s in which messages kept arriving, or when the peer's clock goes back. A standby also keeps the earliest time that a poll has given for an entry, which covers a replica that restarts without that peer.
- **Cost.** A peer that restarts with a slightly earlier clock is misjudged for up to 10 s, towards repeating segments.
- **Test.** `TestPeerClockIgnoresMessagesThatWaitedDuringAPause`, `TestStandbyIgnoresASaveTimeThatAdvances`.
