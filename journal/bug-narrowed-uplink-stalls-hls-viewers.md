# HLS viewers waited over 5 s when an uplink narrowed

- **Found by** a model that made the uplink test judge its violations.
- **Symptom.** When an uplink fell to 28 Mbit/s under a demand of 63, each of three runs had 8 to 16 silent stalls and 6 to 16 viewers beyond the lag limit.
- **Causes and fixes**, from a trace of each observation:

| Cause | Fix |
|---|---|
| An edge cannot replace a segment that an HLS playlist has listed. The new grants took the whole capacity, so that backlog had no room. | A deep cut adds the HLS viewers' excess to the ledger's backlog, which lowers renditions until it is sent. |
| Observations of under 8 viewers were discarded, although all of them were congested. The cut came up to 1.4 s after the first. | They count once an observation of the same run has 8. |

- **Result.** With the first fix, 1 of 11 runs had a violation, of the lag limit. With both, 0 of 21 had.
- **Still open.** A model that tested the fix independently saw both violations in 1 of 24 runs, four at a time on two cores. In a later trace, only 7 viewers had a verdict for 1.4 s of 70% loss. The cut came that late, and one playlist took 3.9 s. The test keeps its mark.
- **Cost.** About two segments at a lower rendition than the fair share, during part of which the edge refuses joins. Simulated pauses cut a healthy uplink in 1 of 160 runs, to 96%; the earlier figure was 2 of 200.
- **Tests.** `TestDeepCutLowersRenditionsUntilListedHLSSegmentsAreSent`, `TestCongestionOfFewViewersCountsOnceEnoughHaveIt`, and `TestEdgeFindsNarrowedUplinkWithBothKindsOfViewer` in `cmd/spillway`.
