# The violations of `broadcast.yaml`

This bug is partly open.

- **Found by** the models that measured each version. One to four HLS viewers had a violation in most runs.
- **Method.** A temporary build logged every request and packet of the modelled players. The scenario ran with only its mobile HLS viewers: about 870 sessions in a run, against 150 in the whole scenario.

## Fixed causes

| Cause | Example | Fix | Test |
|---|---|---|---|
| An unmeasured link had a deadline only for 5 s after the join, and a slow connection to the edge outlasts that. | 1.2 MB as the first segment on a cold connection, in 3.1 s | The first edge applies it for the 12 s of the start pathway. | `TestUnmeasuredLongPathIsLimitedAfterASlowConnectionToTheFirstEdge` |
| A takeover restores a session's goodput but not its loss, so the link counted as measured and clean. | 5 Mbit/s after substitutes of 2.5, in 3.4 s | A session that had substitutes is measured again. | `TestRestoredSessionWithSubstitutesIsLimitedUntilItsPathIsMeasured` |
| A link with 1.5% loss stopped counting as a radio link. The likely reason is 600 packets without a counted loss; the edge's state was not logged. | 8 Mbit/s after two segments with one loss each, in 3.2 s | The run must be long enough for 12 losses at the path's own rate. | `TestRadioLinkWithLittleLossStaysLimitedThroughTwoCleanSegments` |
| The first playlist of a higher variant was not held, so its phase made the next reload wait with an entry pending. | 2.8 s without a download, and then one of 2.3 s | A step up is held like a reload. | `TestRadioLinksStepUpWaitsForTheNextEntryButAStepDownDoesNot` |

The first version of the first fix lasted 30 s. It then also covered a viewer's return after a takeover, and probably caused the `failover` violation of seed 30102 below, a lowered rendition.

## Remaining causes

| Cause | Example | Why it remains |
|---|---|---|
| The viewer's SYN or request is lost two to five times in a row. This is the most frequent kind. | A request was sent at 0, 0.3, 0.9, 2.1, 4.5 and 9.4 s. | Only the viewer's kernel can repeat it. |
| Both copies of a SYN-ACK are lost, and then one packet of the handshake. | The repair of a ClientHello took 2.2 s. The timing fits a viewer that has measured a round trip of 1 s from its first SYN's timestamp. | The copies leave together, so one burst takes both, and nftables cannot delay one. |
| The edge's retransmission, or its acknowledgement, is lost again and again. | It was sent at 0.45, 0.94, 1.93 and 3.89 s. | `TCP_RTO_MAX_MS` would have saved about 2 of the 38 traced viewers, and shortens a connection's life in an outage. Copies need the `SO_PRIORITY` that a takeover uses. Neither was tried. |
| hls.js or a built-in player abandons a download, and connects again. | 2.1 s for the new connection | See [slowed links](hls-slowed-links.md). |
| A viewer returns to an edge after its pause, and gets a steady 1 to 2 Mbit/s without a queue. | Three viewers, only with the mobile audience | Not proven. In a run on busy cores, edges with only such viewers had cut their uplink estimate from 1,600 to 62 Mbit/s. |

## Results

**The fixes did not measurably lower the rate of violations.** With only mobile viewers, on 8 cores a run, 14 of 3,465 sessions had one before and 24 of 6,928 after, when the emulated packets were twice as late.
Their bitrate ratio fell from between 0.35 and 0.36 to between 0.33 and 0.35. At that rate, about six of ten runs of `broadcast.yaml` are clean.

These are all its runs, on 32 cores and with the temporary log. All were valid.

| Version | Seeds | Start p99, ms | Stall ratio | Violations |
|---|---|---|---|---|
| Before | 30020, 30021 | 814, 712 | 0.00005, 0.00011 | 0, 0 |
| With the first fix at 30 s | 30022, 30023 | 779, 779 | 0.00006, 0.00002 | 0, 0 |
| The same | 30100 to 30104 | 752, 730, 810, 771, 737 | 0.00001, 0.00004, 0, 0.00004, 0.00008 | 0, 0, 1, 0, 2 |
| At 12 s | 30102 | 806 | 0.00001 | 1 |

Seed 30104 had one mobile viewer whose first playlist from its edge took 6.2 s, and the last run one whose first segment took 2.1 s. Those runs logged no packets.
