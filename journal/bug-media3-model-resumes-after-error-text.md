# The model of Media3 could report wrong bytes

A model that worked on takeovers found it: under overload, 2 of 19,331 segments began with "the edge is full".

**Cause.** If the body of a refusal was interrupted, the attempt had no status, so the retry kept that text and requested the rest of the segment with a range. The edge was right.

**Fix.** The body of an interrupted response without success is discarded.

**Test.** `TestMedia3DoesNotContinueAfterTheTextOfAnInterruptedError`.
