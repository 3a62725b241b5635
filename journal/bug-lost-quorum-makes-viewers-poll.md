# Viewers keep asking steering when two regions with a replica are dead (open)

**Found by** a model, by reading.

**Symptom.** The surviving edges ask their viewers to leave. Nobody admits them, so they stay and keep asking steering.

**Why it stays.** The survivors receive exactly the same messages when those two regions are alive behind a [partition](cut-off-region.md), and then have the stream.
Only a viewer, whose path may still reach them, can tell the two apart, and only by asking. Any rule that ends the requests, such as a timeout or a
majority of regions, would freeze the viewers in the partition instead. No change was built.

**Test.** `lost-quorum-regions-make-viewers-poll` is expected to fail.
