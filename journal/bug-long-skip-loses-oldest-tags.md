# A long skip loses its oldest tags (partly open)

- **Found by** a model, in the simulation, from the documented limit.
- **Symptom.** After a skip of more than 256 tags or 64 KiB, the client gets only the newest.
- **Cause.** The edge and the client bound their memory for those tags.
- **Fix.** The client's bound is now in bytes, and above the edge's. An edge fetches the tags from before it followed the channel when a viewer first needs them.
- **Still open.** The bound of 64 KiB, which is 14 minutes of a 150-byte tag on each 2 s segment. The tags precede the next segment, so playback waits for them, at 8.8 kB per round trip. A full replay window can have 29 MB.
- **Tests.** `TestAllTagsOfALongSkipAreDelivered`, `TestTagsFromBeforeTheLiveWindowAreFetched`. `TestTagsOfASkipBeyondTheHistoryAreDelivered` is expected to fail.
