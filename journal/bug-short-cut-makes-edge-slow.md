# An edge leaves as slow after a cut of under 1 s (open)

- **Found by** a model that tested the fixes of distribution independently.
- **Symptom.** One of three edges loses its shields for 0.7 to 1 s during a transfer. In 2 of 3 such faults it was `slow` for 9.6 s, and moved one to three viewers. None lost a segment. Cuts of 1.1 to 3.4 s did not cause that.
- **Cause.** Not traced. Such a cut probably stretches one transfer beyond 900 ms, and is too short to make the timeline stale.
- **Not fixed.** No fix was tried.
- **Test.** The script `short_cut_makes_edge_slow` is an intermittent expected failure.
