# A restarted node forgot a recent channel

**Found by** a model that tested delivery independently.

**Symptom.** After 4,096 names had been used, a restarted edge or steering node denied a channel that had stopped 27 s earlier.

**Cause.** A full window evicted by order of arrival, and a snapshot arrives newest first.

**Fix.** It evicts the channel whose newest entry was saved first.

**Rejected or wrong.** Reversing the snapshot would not help a replica that loads its channels from its disk.

**Cost.** One pass over the channels for each eviction.

**Tests.** `TestFullMirrorEvictsTheChannelWithTheOldestSave`.
