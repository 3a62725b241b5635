# One-byte ranges escaped a ticket's rate limit

**Found by** a model that tested the guards independently.

**Symptom.** One ticket made the origin send about 3 GB in 10 s.

**Cause.** A range paid only for its own bytes, although the edge fetches the whole segment.

**Fix.** The first range of each replay segment also pays for the whole segment, in a second limiter with the same rate. A single limiter would charge a player that reads a segment in several ranges twice.

**Cost.** None known.

**Test.** `TestRangesOfReplaySegmentsPayForTheirFetches`.
