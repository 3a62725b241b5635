# An independent audit of the promises

## Problem

`spillway bench` reported no violation, but it was written with the product and shares its blind spots: its viewers are state machines in a
generator, its partitions are in user space, and a kill keeps the page cache. The audit listed the promises from the brief and the docs before
reading the nodes' code, and built [the campaign](../docs/guarantees.md) with checks of its own. All runs were on a 32 vCPU AMD EPYC guest that
other work kept at a load average of 30 to over 1,000.

## How to inject each fault

| Fault | Chosen | Rejected, and why |
|---|---|---|
| Power loss | ext4 on a loop device, `EXT4_IOC_SHUTDOWN` without a flush, and a remount | SIGKILL keeps unsynced writes. A FUSE file system would have been our own model of what a crash loses. The test machine has no device mapper. |
| Slow disk | `fsfreeze` in cycles, from a shell that outlives the test | A blkio limit changes the machine's cgroups. A freeze by the test itself would leave unkillable processes if it died. |
| Partition | nftables at `prerouting`, in the receiver's or the router's namespace | A drop at `output` returns EPERM to a UDP sender, which no network does. |
| Entering a namespace | `nsenter` | `ip netns exec` copies the mounts, so every node would keep every disk in use. |
| Clock skew | A build overlay on `time.Now` and on receive timestamps | Time namespaces shift only the monotonic clocks, and Go does not call libc, so libfaketime has no effect. A clock interface in the product would serve only this test. |

## Faults found in the product

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| The synthetic publisher exited when its disk was full for 0.5 s. | Any error of the spool ended the source, and with it the uploads that free the disk. | It retries every second. | `TestSyntheticSourceOutlastsDiskError` |
| After a power loss of all three replicas, viewers played up to 13 s behind live, and jumped 0.6 to 1.1 s after the backlog was saved (2 of 4 seeds). | A power loss closes no connection. A shield replaced its silent stream only after a successful search, and the searches had backed off to 4 s during the outage. The publisher probes every 100 ms. | A shield's searches that find nothing repeat every 100 ms. Only moves back off, because only they cost a handshake. | `TestShieldsReconnectSoonAfterPowerLossOfOrigin` |
| One viewer on a 5% loss link stayed 0.5 s past the lag limit for 1 s, while four others jumped at once. | An outage had ended with a save 0.7 s late, so the next was early. The edge's status about that was a single unconfirmed datagram. The record does not show packets, but losing it reproduces the symptom. | The status is sent three times, 150 ms apart. | `TestEarlySaveIsRepeatedAfterLoss` |
| Five viewers that had joined during an outage seemed 0.2 s past the lag limit. | They were within it, but a jump that ended among skipped segments named a position one segment too early: skipped segments had no recorded duration. | A skip records them. | `TestJumpTargetCountsSkippedSegments` |

Wrong guesses:

- For the second, we blamed the backoff between attempts to open a stream. It is at most 250 ms, and no stream had failed.
- For the third, we planned to make viewers poll after a save that is 0.5 s late instead of 1 s. A test of that passed without the change, because the
  viewer's simulated edge sends without delay. It would also have missed a viewer that joins just after the late save.

The first 400 faults found only the first of these. They lasted at most 9 s and were drawn independently. The second appeared in the first runs with
a round that cuts all three replicas at one instant.

## Open: a late jump behind a partitioned edge

The last 1,000 faults had four incidents, with 16 `live_lag` violations. The check was not loosened, and the fault is not fixed.

| Incident | Viewers | Jump late by |
|---|---|---|
| An edge was isolated for 4 to 5 s while all others were full (twice). Its viewers stayed, resumed from its cache, and it had no newer timeline for 2 s more. | 12 and 2 | Up to 1.4 s and 1.9 s |
| The same with only outbound packets dropped, on a lossy link | 1 | 95 ms |
| A viewer joined an edge that had lost its shields 1.6 s earlier, and moved 1.6 s later. | 1 | 359 ms |

In the first, the edge's stream and its shared health check both resumed about 6.5 s after the partition began, which matches TCP's retransmission
backoff. We did not confirm that with a packet capture. Untried: a `TCP_USER_TIMEOUT` of about 1 s on health checks, and a flag in the Status that the edge's
timeline is stale, so that the viewer assumes that the encoder has kept its pace.

## Faults found in the campaign

| Symptom | Cause | Change |
|---|---|---|
| `integrity` failed for HLS viewers of the video channel, 10 times in 3 runs. | The recorder named a rendition by its bitrate at the join. A publisher that has lost its spool measures new bitrates. The bytes were those of the right upload and rendition. | It records the rendition's index, which still names exactly one segment. |
| Three replays were refused as outside the window. | The offset was drawn from the elapsed time, and a 35 s outage had made the timeline shorter than that. The refusal was correct. | The offset is drawn from the saved media. |
| On separate machines, `capacity` failed and `failover` had no case. | The configuration had host names and the client reports IP addresses, so all edges had the same empty name. | Names are resolved. The run was repeated. |
| `failover` passed a client that took 10 times as long to leave an edge. | An edge that only hears nothing still sends a segment or two, which counted as the resumption. | Every segment from a failing edge must be followed within 5 s. |
| A scheduling delay of 250 ms excused a bystander's move, and one of 500 ms any lag. | Both were guesses. | A move needs 850 ms, which is the client's failure detection. A lag needs the time by which its jump was late. |

Under the last rule, two lag violations at a load average of 500 became inconclusive: the jumps were 139 and 193 ms late, and the probe measured 359 and 404 ms.

## Do the checks see a broken product?

Each check has a unit test on a modified record. We also ran the campaign on broken builds, with 17 faults or fewer:

| Change | Result |
|---|---|
| No fsync at the origin or the spool | The power loss erased the timeline: 280 `integrity` violations from reused sequence numbers, and a recovery that timed out. |
| An edge admits 10 viewers too many | 27 `capacity` violations |
| A lag limit of 5 segments | 919 `live_lag` violations |
| Late notices every 9 s | 46 `silent_stall` violations |
| A first probe after 4 s instead of 250 ms | None. That run had only 6 failover cases, and another limit caps the wait between transfers at 2.75 s. |
| 100 unanswered probes before a failover, instead of 10 | 21 `failover` violations in 21 cases |

## Soaks

A 30-minute soak at commit 65354f9 had 250 faults and 5,380 sessions. Its only violations were 3 of the recorder's own `integrity` errors above. The
medians of each third, for the processes that were never restarted:

| Process | Resident MB | Goroutines | Descriptors | Disk MB |
|---|---|---|---|---|
| Replica | 45, 52, 54 | 62, 72, 64 | 46, 54, 46 | 65, 69, 65 |
| Shield | 76, 108, 108 | 49, 49, 47 | 31, 32, 30 | |
| Steering | 31, 33, 34 | 27, 29, 27 | 24, 24, 23 | |
| Edge | 55, 58, 55 | 38, 38, 36 | 25, 24, 23 | |
| Publisher | 27, 27, 27 | | 15, 16, 15 | 0 |

The 20-minute soak of the results table, at commit 55272c2, also passed `resources`. The replica's memory rose in both (45, 48, 53 MB in the second), by less than
the check's 20%, so a slow leak there is not excluded.

## Not covered

- The full bitrates, the 2-hour window, the egress rate cap, delay and jitter, fMP4 and browsers. `bench` and `test/video` have those.
- ffmpeg decodes only between rounds, because it exits when its edge dies.
- The campaign does not show that an acknowledged segment has two copies at that instant. The origin's simulation does.
- Uploads are known from the publisher's own events. Segments that it loses before an upload are not counted.
- On separate machines no edge reached its cap, and the publisher had no fault.
- The changes to checks above were not reviewed by anyone else.
