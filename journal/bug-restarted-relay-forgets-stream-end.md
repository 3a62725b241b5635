# A restore lost a stream's end after the shields had restarted

**Found by** a model that tested the fix independently.

**Symptom.** After the backups a stream ended, the next one saved over 16 segments, and the shields and steering nodes restarted. After the restore a replay of the first stream continued into the second.

**Cause.** A relay remembered only an end that it had seen among a channel's newest 16 entries. The spool knew it, but the gaps are final before a spool uploads.

**Fix.** The feed also carries the latest end of a stream, and a replica publishes that of its snapshot.

**Cost.** One more entry per channel at the start of a feed. Older relays ignore it.

**Test.** `TestStartingRelayLearnsTheLatestEndOfAStream`.
