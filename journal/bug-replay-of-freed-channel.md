# A replay of a freed channel name never ended

**Found by** a model that tested delivery independently.

**Symptom.** 20 of 20 viewers held their slots with late notices.

**Cause.** The edge retried "unknown channel", and the origin called such a channel's segments unavailable.

**Fix.** Both now count as expired.

**Cost.** None known.

**Tests.** `TestEntriesOfFreedChannelNameAreExpired`.
