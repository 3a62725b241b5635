# Viewers waited over 5 s when an uplink narrowed sharply

- **Found by** a model that checked a record of clients' requests independently.
- **Symptom.** When an uplink fell from 1 Gbit/s to 8 Mbit/s under 12 to 30 viewers, some waited 5 to 7 s for a segment.
- **Causes and fixes**, from traces of each report:

| Cause | Fix |
|---|---|
| The order to abandon large transfers ended once most viewers had stepped down. The others kept 2.5 Mbit/s. | It lasts 1.5 s. |
| After the cut, about two transfers fit one observation, and four were needed to confirm it. Viewers whose floors no longer fit were not sent away. | The end of heavy loss confirms it, as do any clean transfers that fill the capacity, and the eviction follows at once. |
| A viewer whose last burst was lost waited for the pacer without being told, took UDP for blocked, and joined again over HTTPS. | Its status says `Throttled`. |
| The replacements were sent in any order. | The viewer that has waited longest goes first. |
| Flows that [back off](bug-shared-link-stalls.md) sent too little to count as a full uplink, and stayed slow after the cut. | The delivered rate counts too, and a deep cut removes their limits. |

- **Attempts without a measurable gain.** No tail repair during the cut, lower grants for the lost time, and an immediate load report.
- **Result.** Nineteen of twenty runs stayed within 5 s, at 4.2 to 4.9 s. One took 5.2 s, so the script remains as an intermittent known issue. While a cut was confirmed only by a drained queue, five of 22 still took up to 5.5 s. Little margin is possible: the wait includes the 2 s between segments, and 18 lowest segments take another 2 s at that rate.
- **Cost.** Viewers that do not fit are sent away sooner.
- **Tests.** `TestOvercommitmentOutlastsTheFirstViewersThatStepDown`, `TestFewTransfersThatFillTheCapacityConfirmACut`, `TestEndOfHeavyLossConfirmsACutWhileTheQueueDrains`, `TestViewersThatWaitForANarrowedUplinkKeepTheirTransport`, `TestHeavyLossCutsWhileTheFlowsBackOff`.
- **The remaining waits.** Two of three runs on an overloaded machine took 5.1 and 5.7 s. In the second, one burst of repair set a peak of the sent rate, below which 2 s of 90% loss did not count.
  Heavy loss now continues a period of congestion at any rate (`TestOneBurstOfRepairDoesNotHideLastingLoss`). Six runs then took 4.1 to 4.7 s, and the script must pass.
