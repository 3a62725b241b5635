# An independent audit of the promises

## Problem

`spillway bench` reported no violation, but it was written with the product and shares its blind spots: its viewers are state machines in a
generator, its partitions are in user space, and a kill keeps the page cache. The audit listed the promises from the README and the docs before
reading the nodes' code, and built [the campaign](../docs/guarantees.md) with checks of its own. A second pass, automated and separate from
the work on both the product and the campaign, listed the promises again, read every check that had been changed after a failure, and closed the
largest gaps. The runs were on a shared 32 vCPU AMD EPYC guest: at a load average of 30 to over 1,000 in the first pass, and mostly on reserved
cores in the second.

## How to inject each fault

| Fault | Chosen | Rejected, and why |
|---|---|---|
| Power loss | ext4 on a loop device, `EXT4_IOC_SHUTDOWN` without a flush, and a remount | SIGKILL keeps unsynced writes. A FUSE file system would have been our own model of what a crash loses. The test machine has no device mapper. |
| Slow disk | `fsfreeze` in cycles, from a shell that outlives the test | A blkio limit changes the machine's cgroups. A freeze by the test itself would leave unkillable processes if it died. |
| Partition | nftables at `prerouting`, in the receiver's or the router's namespace | A drop at `output` returns EPERM to a UDP sender, which no network does. |
| Delay and jitter | Routing rules send an address's packets to a TUN device, and the recorder writes each back after a random delay | The kernel has no netem. A proxy would change the addresses that tickets prove, and would end TCP connections early. |
| Entering a namespace | `nsenter` | `ip netns exec` copies the mounts, so every node would keep every disk in use. |
| Clock skew | A build overlay on `time.Now` and on receive timestamps | Time namespaces shift only the monotonic clocks, and Go does not call libc, so libfaketime has no effect. A clock interface in the product would serve only this test. |

## Faults found in the product

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| The synthetic publisher exited when its disk was full for 0.5 s. | Any error of the spool ended the source, and with it the uploads that free the disk. | It retries every second. | `TestSyntheticSourceOutlastsDiskError` |
| After a power loss of all three replicas, viewers played up to 13 s behind live, and jumped 0.6 to 1.1 s after the backlog was saved (2 of 4 seeds). | A power loss closes no connection. A shield replaced its silent stream only after a successful search, and the searches had backed off to 4 s during the outage. The publisher probes every 100 ms. | A shield's searches that find nothing repeat every 100 ms. Only moves back off, because only they cost a handshake. | `TestShieldsReconnectSoonAfterPowerLossOfOrigin` |
| One viewer on a 5% loss link stayed 0.5 s past the lag limit for 1 s, while four others jumped at once. | An outage had ended with a save 0.7 s late, so the next was early. The edge's status about that was a single unconfirmed datagram. The record does not show packets, but losing it reproduces the symptom. | The status is sent three times, 150 ms apart. | `TestEarlySaveIsRepeatedAfterLoss` |
| Five viewers that had joined during an outage seemed 0.2 s past the lag limit. | They were within it, but a jump that ended among skipped segments named a position one segment too early: skipped segments had no recorded duration. | A skip records them. | `TestJumpTargetCountsSkippedSegments` |
| A viewer behind a partitioned edge jumped up to 1.9 s late: four incidents in 1,000 faults. The first pass left this open, and did not loosen the check. | The viewer stopped its estimate of the live point when its edge said that a segment was overdue, which a cut-off edge also says. | It assumes the encoder's pace. [That search](lag-behind-stale-edge.md) also fixed four other faults of the client. | `internal/viewer/partition_test.go` |
| A viewer had no segment or notice for 6.4 s during an outage of the origin. | A jump of 0.1 s within its buffer restarted the timer of the late notice. | A jump leaves that timer alone. | `TestJumpDoesNotPostponeLateNotice` |
| A hung disk on one replica stopped all acknowledgements for 6.5 s. The checks passed that run, until `progress` also judged single faults. | A leader's heartbeats do not touch the disk, so it kept the leadership, and its health check kept the publisher. | A replica whose sync takes 500 ms hands over the leadership and refuses uploads. | See [the origin's review](origin-audit.md). |
| An fMP4 channel never resumed after its publisher came back with an empty disk. | ffmpeg sends the initialization section once, and the only copy was in the spool. | [Ingest](../docs/guides/ingest.md) now gives ffmpeg `-hls_fmp4_init_resend 1`, and the publisher's error names that option. | The campaign's fMP4 channel |

The reviews that accompanied the campaign list their own faults, each with its cause and fix: [the origin and the publisher](origin-audit.md),
[libraries and standards](dependency-review.md), and [the maintainer's reading](maintainer-review.md). The faults found under load are in
[placement](placement.md), [the rate controller](rate-controller.md), [the shared budget](shared-budget.md) and
[edge scheduling](edge-scheduling.md).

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
| `failover` passed a client that took 10 times as long to leave an edge. | An edge that only hears nothing still sends a segment or two, which counted as the resumption. | Every segment from a failing edge must be followed within 5 s. |
| A scheduling delay of 250 ms excused a bystander's move, and one of 500 ms any lag. | Both were guesses. | A move needs 850 ms, which is the client's failure detection. A lag needs the time by which its jump was late. |

Under the last rule, two lag violations at a load average of 500 became inconclusive: the jumps were 139 and 193 ms late, and the probe measured 359 and 404 ms.

The second pass found these:

| Symptom | Cause | Change |
|---|---|---|
| A run passed in which every viewer froze for 6.5 s under one hung disk. | `progress` did not count any time under a fault, `continuity` saw only skips, and notices satisfy `silent_stall`. A viewer could have waited for the whole of a 41 s fault. | `progress` also counts the time with at most one faulty node of each role. |
| None; found by reading. | `live_lag` looked only 500 ms after an acknowledgement. A viewer that was frozen then could play an old segment until the next one. | It also looks 500 ms after every delivery. |
| None; found by reading. | A check without a case passed, as `resources` did in any soak under 15 minutes. | A full run needs a case for every check. |
| After an old disk and, 58 s later, a power loss, the publisher's saved headers were empty files. | The campaign had restored the backup without a sync. | It syncs after each change to a disk. |
| `progress` failed after a publisher's restart, for 19 viewers on separate machines and 20 in a local run. | Each restart had a new seed, and the seed is a synthetic publisher's identity. The spool was saved under the old one, which looked like a recovery, and the new one then waited 7 s for the takeover, as documented. So a plain restart had never been tested. | The seed changes only with an empty disk. |
| The new `progress` rule failed for two viewers of an edge with 20% loss on all its links. They waited 5.3 and 5.8 s, and were told. | The edge's TCP fetches crawled, and viewers do not leave an edge that answers. Nothing promises that they do. | At first that edge's viewers were exempt. [The product is now fixed](lossy-edge.md), and the exemption is gone. |
| The new `progress` rule failed a failover of 3.1 s that caused no stall. | It counted the ordinary 2 s wait before the fault. | A recovery is timed from its fault. Time without a fault counts as before. |
| `failover` failed for a viewer that had joined an edge after its restart. | A fault lasted until its round ended. The skip came from a publisher's outage in that round. | A segment that is sent after the fault is undone starts no case. |
| The new `egress` check saw 1.04 times the capacity for 2 s, on an edge with 20% loss and three viewers on TCP. | Probably the kernel's retransmissions and socket buffers, which the pacer cannot count. The edge sent 0.97 times its capacity over 7 s. | At first the bound was 1.25 while a fault dropped that edge's packets. [The product is now fixed](tcp-egress.md), and the allowance is gone. |
| `resources` failed for a shield. | Its replay cache, which never filled, followed the faults. See [Soaks](#soaks). | The campaign's cache is 16 MiB. The bound is unchanged. |
| `live_lag` put a viewer 7.2 s behind that was 5.4 s behind. | It took every segment as 2 s, and an encoder's outage had left one of 0.2 s. | It sums the publisher's durations. |

The last six changes followed a failure, so a separate automated review read each one. It narrowed the `egress` allowance, which had applied to any fault
of the edge, and asked for the measurement of the shield's cache. After the changes, the records of the hung disk and of the late jump still fail.

Wrong guess: we blamed the publisher's 7 s on TCP's backoff after the partition, and then on a lost identity file. The publisher's events showed a retry
every 500 ms, which is the rhythm of a standby, and the file was intact.

## Second reading of the checks that changed after a failure

| Change | As strict? | Action |
|---|---|---|
| An HLS rendition is recorded by its index. | Yes. An index still names one digest. | None |
| Replay offsets are drawn from the saved media. | Yes. It changes the workload, and the readback still covers nine tenths of the window. | None |
| Edge names are resolved. | Yes, but an unknown edge would again have had an empty name. | That is now a `health` violation. |
| A failover is timed from the failing edge's last segment. | Stricter | None |
| A miss that the probe explains is inconclusive. | No. The probe sums all delays of the period, so five delays of 20 ms excused a miss of 100 ms, and the run passed. | The long form fails on an inconclusive miss. |
| The short form only logs missed time bounds. | No. CI could not fail on a slow failover. | It fails on them, unless the machine was saturated. See below. |
| `TestConnectionsAboveTheLimitAreRefused` | Yes. The behavior changed on purpose, and a timeout now fails. | None |
| `TestSharedTicketCannotMultiplyItsGrant` | No. It lost its MPEG-TS case, and allowed 100 playlists. | The case is back, and the bounds are the documented 27 and 80. |
| `TestFalseLossCostsNoMoreThanTheViewersShare` | No. The code under test computed the bound, with a factor of 1.3 where the docs say 1.15. | A literal bound from 1.15, and the others must lose nothing. The first bound, an equal split, stays dropped: the promise is the viewer's grant. |
| `TestFullEdgeLowersRenditionsBeforeItRefuses` | No. A floor share of 91% instead of 93% explains 83 viewers, not 82, and 6 early viewers no longer tested the 88% of the capacity page. | It expects 84 and 8. |
| The congestion tests read the sustained rate. | No. The pacing rate had no bound left. | Both are bounded. |
| `TestFloorFallsOnlyUnderHeavyLoss` went from 8% to 2% loss. | No. It lost the worst link that the product must serve. | That case is back. |
| Two delivery simulations failed 1 of 10 other seeds. | | Both causes were fixed, and each runs on three seeds. |
| `TestLongFailoverResumesAtNextSegmentAndThenJumps` became two tests. | Yes. It demanded the next segment after a 15 s outage, which contradicts the lag limit. | None |

The short form ran on two cores beside busy loops, five times for each cell:

| Rule | 8 busy loops | 4 busy loops and the race detector |
|---|---|---|
| Fail on every miss that the probe does not explain | 5 passed | 1 failed. The recorder runs the viewers and the delay lines, and its backlog outlasted what its timer saw. |
| The same, but only if the recorder was delayed for under 5% of the run (chosen) | 5 passed, delayed for 0.6 to 2.5%, so the bounds applied | 5 passed, delayed for 10 to 25% |

We did not raise the campaign's scheduling priority, because that would move the problem to the tests that run beside it.

## Do the checks see a broken product?

Each check has a unit test on a modified record. We also ran the campaign on broken builds, with 17 faults or fewer unless stated:

| Change | Result |
|---|---|
| No fsync at the origin or the spool | The power loss erased the timeline: 280 `integrity` violations from reused sequence numbers, and a recovery that timed out. |
| An edge admits 10 viewers too many | 27 `capacity` violations |
| A lag limit of 5 segments | 919 `live_lag` violations |
| Late notices every 9 s | 46 `silent_stall` violations |
| A first probe after 4 s instead of 250 ms | None. That run had only 6 failover cases, and another limit caps the wait between transfers at 2.75 s. |
| 100 unanswered probes before a failover, instead of 10 | 21 `failover` violations in 21 cases. The short form fails too, with a failover of 15.7 s. |
| The pacer allows 115% of the capacity (28 faults) | 34 `egress` violations in 230 cases. The unchanged build peaked at 96.8%. |
| A replica acknowledges as soon as it has the files (42 faults) | 3 `quorum` violations in 14 cases, 1,608 of `durability` and 292 of `integrity` |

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

A 20-minute soak at commit 55272c2 also passed `resources`. The replica's memory rose in both (45, 48, 53 MB in the second), by less than
the check's 20%. [A benchmark under churn](origin-audit.md) looked for a leak there and found none.

The second pass's first soak failed `resources`: one shield had 66, 91 and 121 MB. We repeated that seed with the cache's and the heap's metrics, and then ran
another seed with a replay cache of 16 MiB:

| Shield's replay cache | Replay cache, MB | Go's heap target, MB | Resident MB |
|---|---|---|---|
| Default: 1 GiB for 5 minutes | 14, 17, 31 | 49, 57, 87 | 63, 81, 108 |
| 16 MiB | Not recorded | Not recorded | 63, 83, 85 |

The heap target is twice the live heap, so 14 MB more in the cache explains 28 of its 30 MB. In that seed the region's other shield fails more often late in the run.

## Runs

The second pass started these runs before the code was frozen. Most had 45 to 87 faults, on whichever commit was newest.

| Runs | Outcome |
|---|---|
| 30 | Passed. One started every node from the released version (`-upgrade-from`, 81 faults), and one had the released client and checks with new nodes (60 faults). The hung disk was in a run that passed. |
| 5 | The fMP4 channel did not resume: four after an empty disk, and one after the unsynced restore. |
| 1 | The late jump, before its fix |
| 13 | Missed time bounds while the machine stalled the recorder: five when we put nine campaigns and three builds on eight cores, and eight while the host took 20 to 33% of the CPU time. Some misses in those periods exceeded what the probe measured. Outside them, the records held the silent stall and four of the campaign's own faults above. |
| 2 soaks | The `egress`, `resources` and `live_lag` failures above |
| 1 on 14 machines | The publisher's seed, above |
| 4 | Stopped early: three to free their cores, and one with an invalid cache size |

The next runs had the product code of commit d045c9b, and new seeds.

| Runs | Outcome |
|---|---|
| Five of 200 faults, and one on 14 machines | Passed. The machines had the plan of the first run there, with one publisher seed. |
| Seed 2002, 201 faults | The `live_lag` violation below |
| Soak, seed 2001 | Failed `resources`, by a fault of the check: the kernel gave a shield's process ID to a replica 13 minutes later, and their samples were read as one process. Samples are now keyed by node too, and the same record passes. |
| Soak, seed 2006 | Failed `resources` for an edge that was restarted after 15 minutes, with 51, 43 and 59 MB. Its memory correlates at 0.95 with the replay bytes that it had served in the previous 40 s, and two longer-lived edges ranged from 35 to 83 MB without a trend. Thirds of 5 minutes are too short for that variation. A soak now keeps an edge's replay cache for 4 s instead of 30, with the same bound. A model that had not written that change accepted it, and noted that it exercises cache hits less. |

Seeds 2001 to 2005 ran before the lag check used real durations. Their records were checked again with the durations from the publishers' events, with the same results.

Four runs on commit c5a4080 repeated the two seeds that had failed and added two new ones. Seeds 2002 and 3001 passed. Seed 3002 and the soak with seed 2006 each failed `egress` once,
with 1.03 and 1.05 times the capacity at the end of a `delay` fault. That led to [the third pass](#third-pass).

## An early save behind a hung shield

A restarted publisher saved a segment 1 s early, 60 ms after a shield had been paused. One edge took its timeline from that shield, and learned of the save
when it moved to the other, 510 ms later. Five of its viewers were up to 0.42 s past the lag limit, and jumped 14 to 51 ms after the 500 ms that `live_lag` allows.
Extrapolating the encoder's pace cannot foresee an early save. The edge's staleness limit of 750 ms bounds the delay, so we estimated the worst case, wrongly, at about 0.3 s late.

This was one incident in the 1,669 faults of those runs. It needed two causes, and only one is fixed. The synthetic publisher saved its first segment at once after a
restart, which put the timeline ahead of real time and made every viewer jump. It now waits one segment duration (`TestContinuedChannelIsNeverAheadOfItsCadence`),
at the price of an outage that is 2 s longer.

The edge's delay remained at first, as a stated violation. [Early saves](early-saves.md) has its reproduction and its fix.

## Third pass

The second pass had ended with two known violations, and with two checks relaxed in place of a fix. For each we first made the failure frequent, with a plan of only the round that
triggers it, which takes 5 minutes instead of 30. All four were larger than their one sample had suggested. A separate automated review then read the changes, and confirmed that no test had been loosened.

| Symptom | Cause | Fix | Details and tests |
|---|---|---|---|
| A full edge sent up to 1.25 times its capacity under loss, and 1.20 after a delay. | The pacer counted writes, but the kernel sent them later, and some of them twice. | It follows the kernel's counters, and a stalled connection holds one write. | [HTTPS egress](tcp-egress.md) |
| Jumps were seconds late when a fault followed an outage of the origin. | The edge reported the time of a late save, so the next regular one seemed early. | It reports the encoder's cadence, and streams the timeline from two shields. | [Early saves](early-saves.md) |
| Viewers of a lossy edge waited up to 14 s. | TCP could not carry its segments, but its heartbeats passed, so nobody left. | Viewers get a lower rendition, and the edge leaves if steering agrees. | [A lossy link](lossy-edge.md) |
| One lossy replica froze all viewers for up to 7.5 s. | It kept the leadership. | It hands over, and refuses uploads. | The same |
| A replay viewer waited 5.6 s behind a lossy shield. | Its fetch was hedged after 5 s. | After 1.5 s | The same |
| An HLS replay playlist lacked segments that were still retained. | Its start came from the wall clock at each entry's proposal. | The edge asks the origin. | [The replay window](replay-window-start.md) |
| A return to live during a failover left a replay session open. | It restarted the search, and abandoned a session that had just been admitted. | `checkMove` replaces the session. | `TestReturnToLiveDuringFailoverEndsInLiveSession` |
| After an election, an entry could seem a minute old. | A replica without a recent confirmation dated it by the proposer's wall clock. | An age beyond the last confirmation is discarded. | `TestSavedTimeIgnoresAClockThatContradictsTheLastConfirmation` |
| New with the cadence: segments under a quarter of the target duration stayed past the lag limit after an encoder's restart. | Every save counted as part of a backlog. | A backlog's interval is relative to the segment's own duration. | `TestCadenceOfShortSegmentsRestartsWithEncoder` |
| New with the egress meter: two faults in its accounting | | | [HTTPS egress](tcp-egress.md#two-faults-of-the-first-version) |
| Four mismatches with the token and encryption standards | | | [The review of dependencies](dependency-review.md) |
| The supervisor's test failed once. | Probably `nohup`, under which its shell stand-in cannot trap SIGHUP. That reproduces the symptom. | The stand-in is a Go process. | [The maintainer's reading](maintainer-review.md) |

These are all the long runs of this pass, each of 200 faults unless stated:

| Commit | Seeds | Outcome |
|---|---|---|
| e7fa51a, before any change | 4001 to 4006 | Five passed. Seed 4006 showed the replay playlist's fault. |
| 2e37c9d, with the fixes for egress, early saves and the playlist | 4006 to 4010 | Passed. The plan has one more round, so seed 4006 did not repeat its faults. |
| 3b88d76 and 5d181c8, with `-upgrade-from` e7fa51a and 60 faults | 4101, 4102 | Passed |
| eba826f, after the last fix | | [The results](../docs/guarantees.md#results) |

The run on 14 machines was made twice with one plan, because the record of the first was lost before it was checked. In both final soaks one replica's resident memory still rose
(54, 61, 65 MB and 52, 59, 63 MB by thirds), within the bound; [its log in memory takes longer than a soak to fill](origin-audit.md#is-the-rise-a-leak). The other roles were level in the last two thirds.

Five passes of six at e7fa51a show how little one clean run proves: that commit had all the faults above that are not marked as new.

Left alone: an edge's search for another shield backs off while the origin is down, so if all its region's shields hang just after the outage, it can take 4 s to find another region's.

## Fourth pass

This pass followed the change to shared symbols, parts and media from steering. It was made by a model that wrote none of that code.

### Keys and bounds

These come from reading the code. We found no repeated nonce, and no way past the factor of 3 without a ticket.

| Finding | Outcome |
|---|---|
| The limit of a first part was checked without the bundle header. | Fixed (`TestBundleAboveMaxSegmentLengthIsNotSent`) |
| One 1,200-byte request charged steering's budget for a whole part, so replays at about 3% of its rate used it up. | Fixed: only sent symbols are charged. |
| No viewer of the campaign played parts, so steering's media met no real fault. | Half of them now do, and `live_lag` follows their parts. |
| A captured request with an address proof can be replayed to other steering nodes without a token. | Documented |
| Symbols have no session ID, so another viewer needs only the victim's address and port, and a forged source, to stall it. | Documented |
| One sender without a token could take all of a node's WebTransport connections. | Fixed with a QUIC Retry and a limit per address |
| One token can fill steering's table of proofs, or an edge's WebTransport sessions. | Documented; others lose a round trip, or play over HLS. |
| Plain segments and bundles share one space of digests, so a publisher can make two contents share a key. | Documented; a publisher is trusted. |
| The edge sends one burst beyond its stated 256 KiB. | The stated bound now includes it. |

### Tests that changed after they failed

| Change | As strict? | Does the reason hold? |
|---|---|---|
| `TestJoinsOnLongPathsAvoidARepairRound`: p95 in place of the maximum | No | Yes: 088b3df fails the old test on 6 of seeds 1 to 12. But joins that need a repair round rose from 8 to 22 of 1,200, which p95 does not see. |
| The viewer's tests on the production engine (4695f83) | Mostly. Three limits were wider than the 34 ms of the larger segment requires, and are narrowed again. | Not shown for three others, which still fail in their old form: a satellite join takes 16 ms more, a segment plays 27 ms earlier, and a 15 s outage ends with two skips instead of one. Their limits are narrower again. The random faults end sessions with each temporary reason, but an attach is refused only by a full or draining edge. |
| `TestSlowLinksGetTheSecondSegmentInTime`: the mean of ten seeds in place of each | No: it misses a doubling of the stalls. | Yes: 088b3df exceeds the old limit on 4 of 30 seeds. Its mean is 0.00024, against 0.00029 now. |
| `TestSurgeWithinCapacityRebalancesFewViewers` lost a load and 16 s (d877e46) | Restored | It only saved time. |
| `TestEdgesWithDifferentLimitsFillEvenly`: 92% in place of 96% (965f2ca) | Restored by the fix in c0238e4 | |
| `TestSeveralRegionsDoNotHerdOnOneNeighbor`: 0.85 up to 0.9 times the busy regions, in place of 0.6 to 1 | A herd still fails it. | Yes: leveling is meant to fill the idle region past 1. |
| The resolutions of `TestDashboardAgreesWithTheReport` | No: it sees no error under 1 s in the start p99, or under 0.003 in the stall ratio. | For p50, which is one histogram bucket. The other two were set from results. |
| A death in the region ends the review of a rebalancing move (bc752a8) | No. It also excused stalls and skips; it now excuses only a lower rendition. | Only for a lower rendition, and the failing run kept no history. |
| Each generator emulates an edge's full rate (1ef562d) | The capacity check is unchanged, but no queue sees the sum of several generators. | Yes |
| `TestRandomFaults` waits for the readmission before its permanent partition | For safety, yes. It no longer requires progress if a second replica fails before the readmission. | Yes, and that wait is a documented limit. |
| The campaign's checks since 088b3df | Stricter for a lost region and for one dead shield. `bystander` now exempts each move that the client calls rebalancing. | Yes. A wrong move with that label in the first 4 s after a death would pass. |

### What the campaign found

| Commit | Runs | Outcome |
|---|---|---|
| 011db0e, with viewers that play parts | Seeds 6001 to 6003, `-faults 80` | All failed: 10 `bystander`, 580 `live_lag`, 30 `silent_stall` and 7 `progress` violations. |
| c5a9112, with a plan of only publisher kills and overloading surges, and one subject for all viewers | Seeds 6101 to 6103, `-faults 18` | Passed: no entry over 2.1 s after 30 kills, and no eviction. |
| 8900fc4, with the workload and checks of the first row | Seeds 6001 to 6003, `-faults 68` | [Passed](../docs/guarantees.md#results). They repeat seed 6002's publisher outage and three overloading surges, but end before seed 6003's publisher restart. |

Both causes were new features, and each had passed its own tests.

- **Viewers played up to 81 s behind, with no jump and up to 28 s without a notice.** We first suspected the due time. The uploads showed an entry of 30.1 s instead: ffmpeg's first
  segment after a publisher's restart is as long as the outage, and the first segment sets the target duration. The viewer's lag limit and notice interval scale with that. The playlist's
  previous duration now caps the first sample (`TestLongFirstSegmentAfterRestartKeepsTheTargetDuration`).
- **Healthy edges evicted playing viewers in a surge**, which then waited up to 6 s for a segment. The campaign has one token for each protocol, and a full edge made the larger one yield to the other.
  A subject for each viewer would have hidden that, but a backend may share tokens too. [The admission rule changed](session-model.md) instead.

## Not covered

- The full bitrates, the 2-hour window and browsers. `bench`, the origin's benchmarks and `test/video` have those.
- ffmpeg decodes only between rounds, because it exits when its edge dies.
- Uploads are known from the publisher's own events. Segments that it loses before an upload are not counted.
- A synthetic publisher sends the same bytes again if the origin loses an entry. A lost entry therefore shows as changed bytes only on the two
  video channels.
- A viewer's link has delay and loss, but no bandwidth limit.
- The gateway, alternate tracks and a changed playback speed.
