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

Wrong guesses:

- For the second, we blamed the backoff between attempts to open a stream. It is at most 250 ms, and no stream had failed.
- For the third, we planned to make viewers poll after a save that is 0.5 s late instead of 1 s. A test of that passed without the change, because the
  viewer's simulated edge sends without delay. It would also have missed a viewer that joins just after the late save.

The first 400 faults found only the first of these. They lasted at most 9 s and were drawn independently. The second appeared in the first runs with
a round that cuts all three replicas at one instant.

## Faults found in the campaign

| Symptom | Cause | Change |
|---|---|---|
| `integrity` failed for HLS viewers of the video channel, 10 times in 3 runs. | The recorder named a rendition by its bitrate at the join. A publisher that has lost its spool measures new bitrates. The bytes were those of the right upload and rendition. | It records the rendition's index, which still names exactly one segment. |
| Three replays were refused as outside the window. | The offset was drawn from the elapsed time, and a 35 s outage had made the timeline shorter than that. The refusal was correct. | The offset is drawn from the saved media. |
| On separate machines, `capacity` failed and `failover` had no case. | The configuration had host names and the client reports IP addresses, so all edges had the same empty name. | Names are resolved. The run was repeated. |
| A scheduling delay of 250 ms excused a bystander's move, and one of 500 ms any lag. | Both were guesses. | A move needs 850 ms, which is the client's failure detection. A lag needs the time by which its jump was late. |

Under the last rule, two lag violations at a load average of 500 became inconclusive: the jumps were about 200 ms late, and the probe measured 338 ms.

## Do the checks see a broken product?

Each check has a unit test on a modified record. We also ran the campaign on broken builds, with 17 faults or fewer:

| Change | Result |
|---|---|
| No fsync at the origin or the spool | The power loss erased the timeline: 280 `integrity` violations from reused sequence numbers, and a recovery that timed out. |
| An edge admits 10 viewers too many | 27 `capacity` violations |
| A lag limit of 5 segments | 919 `live_lag` violations |
| Late notices every 9 s | 46 `silent_stall` violations |
| A first probe after 4 s instead of 250 ms | None. That run had only 6 failover cases, and another limit caps the wait between transfers at 2.75 s. |
