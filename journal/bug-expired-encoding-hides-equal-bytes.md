# An expired segment hid a saved one with the same bytes

**Found by** a model that read the edge's code independently.

**Symptom.** In a test with a repeated slate, a retained entry was answered as expired.

**Cause.** The edge cached "expired" under the segment's digest.

**Fix.** The key of an encoding includes the channel and the sequence number.

**Cost.** Equal segments of two entries are encoded twice.

**Test.** `TestExpiryOfOneEntryDoesNotHideTheSameBytesInAnother`.
