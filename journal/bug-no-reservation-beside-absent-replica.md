# A replica that restarted beside an absent one reserved no gaps

- **Found by** the model that wrote [reservations](bug-late-standby-discards-backlog.md), by reading.
- **Symptom.** One replica was down, the other two restarted, and a standby that had started late took over. On real processes the primary then discarded its backlog of seven segments, without gaps.
- **Cause.** A replica of 0.5.0 would apply a reservation differently, so it needs both peers' versions. A replica knew those only from messages since its own start.
- **Fix.** Each command states the lowest version of the three replicas, and the replicated state keeps the highest of those. It stands for a peer that has not answered. The same run then lost nothing.
- **Cost.** 19 bytes per upload in the log. A replica that has been absent since before the upgrade still prevents reservations, as it must.
- **Test.** `TestRestartedReplicaKnowsTheVersionOfAnAbsentPeer` and `TestAbsentPeerOfAnOlderVersionIsNotCurrent`.
