# Tests that failed on a saturated machine

Five tests had failed while other work saturated the machine. A model traced them. No limit was changed.

| Test | Cause | Change | Result |
|---|---|---|---|
| `TestBenchOnTwoMachines` | Its clusters were ready 6 and 9 s after a `--start` that was 5 s ahead. A generator that was not running yet lost 15 handoffs. | Only if a machine reports that, the run is repeated with a minute. The report's check had accepted a late machine, and no longer does. | 2 of 2 on busy cores, neither of which needed the repeat |
| `TestViewerCertificateForOtherHostsIsReported` | `status` rightly reported a lagging edge. | It waits for that one condition to end. Any other failure of `status` still fails at once. | 2 of 2 |
| `TestJoinSelectsARewindWindowOrAClip` | A plain join succeeds before steering has the timeline. | It waits for the last entry. | 20 of 20 |
| `TestHLSJSKeepsItsTracksThroughMoves` | Its ffmpeg and Shaka Packager lacked the other encoders' priority. | They have it. A freeze now logs the buffer's state and the page's requests. | See below |
| `TestStockPlayersSurviveSilentEdgeAndRegionDrain` | Not reproduced. In the worse of its two failures it took 288 s instead of 72. | The same log | Passed with 30 busy loops on its 6 cores |

## The two tests of players are not deterministic

**Wrong guess: the browser's decoder starves.** In the freezes that were logged, the buffer was nearly always empty.

| Load on the test's cores | Priority | Freezes over 1 s |
|---|---|---|
| 30 busy loops on 6 cores, in the test's own process session | No | 1 of 1 (4.4 s) |
| The same | Yes | 0 of 6 |
| Other builds and tests on 14 cores, load of about 80 | Yes | 0 of 12 |
| The same, load of up to 146 | Yes | 3 of 16 (2.2 to 6.4 s) |

The two of those three that were traced had filler in the audio at the freeze, so the source itself was late, and loopback requests took up to 600 ms.
With the kernel's automatic groups, a nice value counts only within one process session. It therefore protects the encoder from CI's other packages, but not from other users of the machine.

**Rejected: excusing a freeze while the source is late.** An edge that delays a playlist looks the same to the page. These tests need cores that are not oversubscribed tenfold.

## An edge shares its process with other tests

With the race detector on a loaded machine, `TestSessionsEndAtSessionExpOnEveryTransport` got status 503 for its one HLS join in 4 of 36 runs of its package.
A log of the load reports showed edges without a viewer that called themselves saturated, because they measured the CPU time of the package's other clusters. That refusal is right for a real edge.
The test now runs before the parallel ones. Its checks are unchanged.
