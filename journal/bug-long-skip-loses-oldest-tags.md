# A long skip loses its oldest tags (open)

- **Found by** a model, in the simulation, from the documented limit.
- **Symptom.** After a skip of more than 256 tags or 64 KiB, the client gets only the newest.
- **Cause.** The edge and the client bound their memory for those tags.
- **Fix.** None was tried.
- **Test.** `TestAllTagsOfALongSkipAreDelivered`, which is expected to fail.
