# A full link with several address prefixes lowered other viewers' renditions

- **Found by** a model that tested the rules for address prefixes independently.
- **Symptom.** When six prefixes shared a full link, the edge cut its capacity, and viewers on clean links stepped down for a few segments.
- **Cause.** Four agreeing prefixes sufficed within 400 ms, before the clean ones had had a transfer.
- **Fix.** A prefix that has had no part in new congestion disputes it for one segment interval, and further if it has had a transfer meanwhile. Such a delay was rejected earlier because viewers stalled during it. [They no longer do](bug-shared-link-stalls.md).
- **Failed attempt.** Counting prefixes that joined after the congestion began delayed a true cut until the end of a simulated surge, from 1 s to 11 s.
- **Cost.** On an edge with 8 or more prefixes, a first cut can come up to 2.2 s later.
- **Tests.** `TestPrefixesWithoutATransferDisputeNewCongestionForASegmentInterval`, `TestPrefixesOfASurgeDoNotDisputeLastingCongestion`.
