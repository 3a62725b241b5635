# One waiting viewer kept an edge from finding its narrowed uplink

- **Found by** a model that tested the fix independently.
- **Symptom.** 24 viewers of three address prefixes froze for 31 to 43 s in total and skipped segments, while a viewer of a fourth waited on a stopped channel.
- **Cause.** [Every prefix had to show congestion](bug-access-link-taken-for-uplink.md), and one without any transfer counted for 30 s.
- **Fix.** A prefix whose sessions are all idle does not count. When one resumes, it undoes a cut like a new prefix.
- **Cost.** The cut still waits until the viewer counts as idle, after four segment durations. In that case the total freeze was 16 s, without a skip.
- **Test.** `TestPrefixDisputesCongestionOnlyWhileItTakesMedia`.
