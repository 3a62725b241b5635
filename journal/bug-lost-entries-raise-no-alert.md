# Lost entries raised no alert

**Found by** a model that tested the operator's tools independently.

**Symptom.** After a restore, the only metric of `SpillwaySegmentsAreLost` was 0.

**Cause.** It counted lost files, but no lost entries.

**Fix.** `spillway_origin_lost_entries` counts them for one retention, and the alert uses it.

**Cost.** The alert also fires after a deliberate wipe whose numbering a spool or node continues.

**Tests.** `TestLossOfAnyLengthRemovesNoSegment`.
