# Tests that had been loosened

Several tests had been relaxed after a failure. A model that wrote none of the fixes compared each with its history. The verdicts are that model's reading, not a person's.

Every test marked **Weaker** or narrower below [runs in its strict form again](#the-strict-forms), as an ordinary test or an expected failure. [Deleted tests](deleted-tests.md) have an entry of their own.

## The strict forms

| Test | Strict form | Result |
|---|---|---|
| Detection of a narrowing by delay | A cut after 0.4 s | Expected failure `narrowed-uplink-is-detected-late`. It contradicts the test that a delay of under a second causes no cut, so a fix needs a second signal. |
| Skips after a 15 s outage | One, in each of 30 seeds | Expected failure `second-skip-after-long-outage` |
| The dashboard's agreement | Start times and the stall ratio of all viewers, under refusals | Expected failure `dashboard-omits-stock-players`: a median start of 62 ms against 267. The figures that the page claims agreed within 4% in the same run. The stage `scenarios` runs both. |
| Campaign: the page's `seek` | No skip over an entry of which any rendition has media | Strict again, except at a track's gap without filler, where the manual promises that skip. The player had long searched other renditions at a gap, but not at filler: a replay that began in filler of the lowest rendition jumped over the others' media. That is fixed. |
| `TestExcessViewersOverflowToCDN` | The first 8 s have no jump. | It failed in 1 of 4 runs on busy cores, with an announced jump of 0.9 s after 2.4 s. A CDN's first playlist has no age, and the start is already the latest that leaves a buffer. Intermittent expected failure `page-jumps-after-start-on-cdn` |
| VLC in the player matrix | VLC's default decoder | Strict with `-matrix`. 64 starts, half of them behind plain servers, had no decoding error. That does not exclude a rate of 4%, so the default stages keep the flag. |
| `TestBenchRunsWebTransportViewers` | 60 viewers under the race detector | Passes, 2 of 2. The stage `timing` runs it on cores of its own, and there any violation fails it. |
| The matrix's mixed fMP4 ladder | Two sample rates | Intermittent expected failure `browser-freezes-at-change-of-sample-rate`, with `-matrix`. hls.js froze for 1.9 s behind the plain servers. |
| Benchmarks without a steering node | A viewer with a working edge is held to `silent_stall`. A native one needs a notice every 5 s under any fault, also on a dead link. | Strict. A failover without any steering node stays unchecked, because the guarantees exclude it. |
| `test/takeover/player.html` | Chromium is loaded again only before its first frame, and the outcome counts that as `failed-starts`. | The condition had been `frames.length < 100`, but the page empties `frames` every 300 ms. So it reloaded Chromium after **any** error, also one that the fault had caused, and earlier figures can have shown a stop as a freeze. |

## Loosened before 4d16799

| Test | Before | Loosened | Now | Fix | Verdict |
|---|---|---|---|---|---|
| Narrowed uplink with real TCP | Median within 10%, in CI | A benchmark, which CI did not run | 10%, in CI | It runs with no other test beside it. | As strict |
| Detection of a narrowing by delay | 0.4 s | 1 s (510de89) | 1 s | None. Two rules that meet 0.4 s [cut healthy uplinks](uplink-estimate.md#the-04-s-again). | **Weaker** |
| Shaka Packager's rendition deadline | The default, 0.7 s | 6 s | The default | After a burst of uploads the wait begins later. | As strict |
| `TestCorruptSegment` | One report after 150 ms of corruption | After 200 ms (314a533) | 150 ms | The viewer passes the old form again. | As strict |
| The page's rewind | Over 11 s behind | The request minus 2 s (e12f7de) | The larger of the two | A seek keeps its position by sequence number. | As strict |
| Stall ratio on slow links | 0.0005 in each of 4 seeds | In the mean of 10 (67945a0) | In each of 10 | [A lower start age](viewer-position.md) | As strict. 2 of 40 seeds exceed it. |
| Delay from save to play | 3,400 ms | 3,350 (4695f83), then 3,370 | 3,400 ms | The edge's start age | As strict |
| Join over a satellite | 1,250 ms with 20 kB | 1,350 with 100 kB (4695f83), then 1,320 | Both | The 20 kB case runs again. | As strict |
| Skips after a 15 s outage | One | Any number (4695f83), then two | One, or two if the first target expires within 1.2 s. Playback within 2.4 s. | The second skip no longer goes to the newest segment. | **Weaker**: 24 of the 30 seeds have two. The time limit is new. |
| `RandomFaults` | Progress under a permanent fault once all replicas are active | Only after the readmission | The old moment. If another replica was suspended, `recover` without a loss may help. | The test was wrong. | A right correction; see below |
| The dashboard's agreement | A tolerance in both directions | No lower limit for a figure marked `≥` (1b46d52) | 10% in both directions, for the viewers that each figure says it covers | [Finer buckets and corrected counts](viewer-figures.md#showing-only-what-servers-know). The page omits what no server sees of stock players. | As strict for those figures, but stock players' short stalls are no longer compared. CI does not run it, and one of three `matchday` runs **fails** on the start p99. |
| Campaign: `bystander` for mobile viewers | Every native viewer | Exempt | Checked | The mobile API gives a move's reason. | As strict |
| Campaign: steered HLS | No exemption | Exempt from a region's death, and from `progress` under a fault of an edge or steering node | No exemption | [Another region serves the manifest](hls-manifest-server.md), and moves a player that never reaches its edge. | As strict |
| Rebalancing, in the benchmark | No move of another edge's viewer after a death | Any move that the client calls rebalancing | Only with a gain that the generator sees | A death at home holds the move. | As strict as the metric's definition |
| Rebalancing, in the campaign | The same | The same, and a move whose destination is faulty | Only with a reason that the record shows, and without a stall, skip or lower rendition. A viewer counts as its destination's for `bystander` and `failover`. | The first check was wrong: the metric allows such moves. | As strict as the metric's definition; a second model agrees. |
| Campaign: a gateway's skip | Judged when it is listed | When it is reported (3b39bac) | When it is listed. Only a skip that a background held back has the time of its notice, for every check, and only if both have the same range. | The first check was wrong: it judged that skip under the faults of a later time. | As strict; a second model agrees. |
| The join in a video test's setup | One attempt | Retried after a refusal (214758a) | One attempt | Steering refused falsely for two reasons: it counted a viewer twice, and it divided the free capacity by a mean floor that fMP4 sessions had raised. | As strict |

The [argument about `RandomFaults`](origin-loss.md) holds for any protocol that continues after a restart with an old disk beside a dead replica. One that waits there could pass the old form, so this is a choice between two outages.
The test had let the operator help also when the suspended replica itself was the faulty one. It no longer does.

## Replaced since 4d16799

| Test or measure | Change | Verdict |
|---|---|---|
| `TestBothRemainingReplicasRestartTogether` | With one disk empty, an operator must run `recover --accept-loss`. | The old test [demanded something unsafe](origin-loss.md#why-two-restarted-replicas-wait-if-one-is-empty), as an independent model showed. It now also requires that no entry is lost. |
| A rebalancing move that lowers a rendition | Excused after a slowdown of the link to under twice the bitrate, or a region's death. Any effect is excused after a late stream. | It was weaker, and 35bf7b7 restored the rule of 4d16799. |
| `recordSaveDelay` | Skipped media that was overdue at a viewer's start counts during the outage. | It was weaker, and 35bf7b7 removed it. |
| The campaign's browsers and mobile viewers | Judged between two seeks. After a background, segments count from the announced edge on. | Right corrections |
| `TestManifestMovesViewer` | The second edge and the next server may come one manifest later. | A right correction. The move's time limit is the same. |
| `TestPlayerMatrix` (new) | 5 s at a silence, and 7 s at a gap or restart | 2 s had been added to the control's freeze, so that one of 3.1 s excused any. A passing control now excuses its own freeze plus 2 s. The long form was not run again. |
| The CDN's hit ratio (new) | 90% with 100 slots | Now over 95% with 400: 98.8 to 99.1% in three runs. The misses do not depend on the audience. |
| The egress benchmark | Steering's CPU time no longer counts. | Fair against nginx, but a few percent of any gain over earlier figures is this change. |
| The benchmark's HLS players | Servers have the settings of `spillway tune`. A silent join is repeated after 2.5 s. A built-in player starts with 30% of a segment, and keeps its rendition for the rest. | Favourable. The repeat needs application code, the short entry needs chunked fMP4, and no real built-in player was run. |
| `RandomFaults`: the archive check | A survivor that an operator had given up counts as an old disk (14987c0). | [A right correction](origin-loss.md#seed-2857), by two models' readings |
| `TestPortChangeKeepsTheWindowAndTheBursts` | Its NAT drops packets for the old port, and its setup has a timeout. | As strict. The old setup could hang. |
| Campaign: the page's `seek` | A seek into gaps must end at their end, with a notice. | Stricter for an entry without any media, which was not checked. **Weaker** for a gap in one rendition, which had failed twice although the page reported it. |
| Campaign: the page's `tracks` and `live_lag` | The previous picture's play time no longer counts after a seek, and a period without a picture has no lag. | Right corrections: both judged a picture that was not shown. `progress` no longer counts buffered segments, which is stricter. |
| Campaign: decoding by ffmpeg | It waits until a backlog is saved. | Accepted by a second model. ffmpeg had joined during a backlog, and reported a corrupt packet. That this was its own skip is inferred, not traced. |
| Campaign: moves of 0.4.0's `watch` | It prints no reason, so a return to its first region without a notice is checked as rebalancing. | A correction: the edge's log gave that reason for the one such move. |
| The dashboard's agreement under refusals (b2647b9) | Start times are compared for native viewers' finished starts only. | **Weaker** |
| `TestExcessViewersOverflowToCDN` (adb5941) | Any 8 s of continuous playback pass, not only the first. | **Weaker**: the page may jump on the CDN. |
| VLC in the player matrix (f3b8a77) | It runs with `--no-avcodec-dr`. | **Weaker**: its default decoder path logs an error at a change of size. |
| `TestBenchRunsWebTransportViewers` (9bacf22) | 6 viewers instead of 60 under the race detector | **Weaker** in that build |
| The matrix's mixed fMP4 ladder (f9e5130) | It no longer changes the sample rate, at which plain servers freeze too. | A narrower workload, accepted by a second model |
| The overload benchmark (9a14800) | Viewers join 7 s after the publisher's start, so HLS players are not the last to be admitted. | Favourable |
| Campaign: `ingest` for refused filler (7fa27818) | A refused or missed candidate that is only filler is no violation. | A right correction, by a second model's reading: the check compared filler with entries whose filler had become gaps, so it could never pass. All nine candidates had filler and at most an empty WebVTT file. But it also excused the encoder's audio or cues beside filler video. These are now checked, also beside a gap, and that campaign's record has no violation of `ingest`. |
| Campaign: a page's preloaded segment (04e88c3d, 7c465f4b) | It has the time of its arrival instead of that of its use. | [A right correction](audit-release.md#errors-of-the-campaign), by a second model's reading |
| Campaign: viewers' tokens (04e88c3d) | Each viewer has its own subject. | No check changed. No subject has enough sessions to yield one any more. |

## Changed for the release

A second model read every change of a test, checker or scenario from 293b9ee2 to 5d443cf3. No assertion was loosened, and no test of 293b9ee2 was deleted.

| Change | Verdict |
|---|---|
| Campaign: a page's preloaded segment is dated by its arrival. | A right correction. Its first form also backdated the first segment after a failover, and was narrowed. |
| Campaign: each viewer has its own subject. | A right correction. The campaign no longer meets the eviction of a subject with many sessions. |
| `TestServiceAddressOutlivesItsMachine` waits for the address's return before it tests new viewers. | As strict for the return. It no longer notices that `status` can report a resumed node as ready before that. |
| `one-region-broadcast.yaml` has segments of 1% instead of 2%. | A lighter workload, which its report states |
| A dense machine emulates links in slots of up to 2.1 ms. | A connection can open up to one slot sooner than its link allows. |

## Changed after 0.6.0

A model that wrote none of these changes read each beside its former version.

| Change | Verdict |
|---|---|
| `TestDelayedLockedStandbyRepeatsNoLostEntryAfterARestore` lost its limit for the primary's first save (0623f6a2). | It was weaker. The limit is back, and passes. |
| `TestEarlyRestartOfThePrimaryKeepsItAlignedWithADelayedStandby` compared states instead of the timeline (0623f6a2). | It was weaker: order and discontinuities were unchecked. They are checked again. The repeat is an expected failure. |
| `TestLateMediaOfACoveredGapNeedsAProof` starts its standby after 30 s (0623f6a2). | As strict. It expects one copy instead of five, and a new test covers an earlier input. |
| A locked standby's end became an expected failure (0623f6a2). | The assertion is the same, and the bug is a known issue. |
| Four simulations of many replays became tests of single rules (61b4581d). | It was weaker: nothing bounded a live segment's delay beside many replays. They are back with their limits behind `-replay-load`, and passed 20 of 20 runs. |
| The stream of `TestInventedRewindNamesOnTheCDNAreRefusedAndSpareThoseInUse` lasts 3 hours instead of 10 minutes (978a7a66). | As strict. A playlist now costs what it lists, so the same names need a longer stream to exceed the budget. |
| The tests of 31e89f08, a6bc909a, 406effa7, 6d6e5506, 4e63e077, 5a390ba6, 8d3f9d59, 63a9a81d, a8242942, 98efde8a, 0293bdd9 and d7017e24 | They are new, or as strict. Three on real processes skip on a busy machine. |
| Campaign: a gap at a failover is left to `absence`. | As strict. The limit of 5 s still applies, and `absence` judges every such skip. |
| Campaign: `vacancy` excuses a steering node's address while two machines are stopped. | It also excused the addresses of the other region, and no longer does. It cannot tell which of a region's edges votes. Any fault of a shield, replica or publisher excused every vacancy, and no longer does. |
| Campaign: a drain may fail in a region without room. | It excused any error, such as an unreachable or restarted edge. Now it excuses only viewers that remain. |
| `test/takeover/players.py` holds SYNs for 0.45 s around a fault in mid-segment. | A narrower workload: those trials no longer meet a connection without a response. That bug has the expected failure `takeover-resets-unanswered-handshake`, and the trials between segments have no hold. |
| The expected failures for surround Opus, the target duration and subtitles beside AES-128 | Each asks for the right result, and fails at any other symptom. |

### The hold-off before a cut

Two tests required that an edge waits a segment interval before it cuts its uplink's estimate, if a third of its address prefixes have had no transfer, and that one clean prefix prevents the cut. [An experiment replaced that vote](bottlenecks.md), and the tests went with it.

The model did not restore the wait. No promise asks for it, and it would add 2 s to waits that already reach 4.6 to 5.5 s of the 5 s allowed. It tested what the wait was for instead.

| Case | Result | Test |
|---|---|---|
| An idle prefix resumes during a cut. | It bypasses the cut in the same observation. | `TestPrefixThatResumesDuringACutBypassesItAtOnce` |
| Five of 15 prefixes get each segment without congestion, at different moments. | The cut ends with the second segment of two of them. | `TestPrefixesThatHadNoTransferUndoACutWithTheirSecondSegment` |
| They get it in the same observation. | That observation does not count as congested, so they gain no evidence. The cut lasts 5 to 7 s, and returns 15 s later. **This is weaker than the vote.** It was seen only with synthetic samples, and no fix was tried. | The expected failure `simultaneous-clean-prefixes-keep-cut` |

## What the checks still allow

| Check | Allowance | Reason |
|---|---|---|
| Campaign: `failover`, `progress` | Overload, or two faulty nodes of one role | The guarantees exclude them. |
| Campaign: `rebalancing` | A stall or lower rendition during a fault of a publisher, replica or shield | The record cannot tell the move's cost from the fault's. |
| Campaign: `ingest` | Timestamps of encrypted segments and separate tracks | They are not parsed. |
| Campaign: `resources` | 20% of growth in the last third | Steady growth from zero gives 67%. A slower leak passes. |
| Campaign: slow readers | No time bounds | The record has only the times at which they read. |
| Campaign: pages | No `order` for the requests of hls.js | It repeats them by design. `picture` checks what is shown. |
| `test/hosts` | A start up to 20 segments old, a minute for a read, and any skip as `late` | Its segments last 250 ms, and it shares its cores. The campaign checks the times. |
| Benchmarks | A slow failover while no steering node is alive | The guarantees exclude it. |
| Benchmarks | The wait of a built-in player without Content Steering while its whole region is dead. A notice that only an application's code sees counts as an answer. A viewer without an edge has no lag, and a late generator makes a run invalid. | The player has no other URL. `failover` judges a viewer without an edge. |
| The short campaign, and tests of takeovers | A skip on a busy machine, without `-idle-machine` | The stage `timing` has that flag. |
| The player matrix | A failure that a plain web server shows too, or its freeze plus 2 s; 7 s at a gap or restart. On DASH, 10 s at a silent edge, and no trial of ffmpeg and VLC at the faults that stop them | Those are the players' limits, which the guides list. |
| `RandomFaults` | A second copy as missed media after a loss, once the first has expired | [The origin has forgotten the session](origin-loss.md). |
| The encoders' oracles | More skew around a late first file. Frames that are only missed media count as saved. | [The publisher cannot see that delay](bug-estimates-discard-media.md#what-the-oracles-still-allow). |
| Large tests of relays | No race detector | [It crashed in them](shield-tree.md). |

The other changed assertions are as strict.
