# A maintainer's review

The tree was reviewed in three passes. The first looked for repeated code. The second read what the first had left, the benchmark and the tools,
and followed the manual as a user would. The third explained a test failure, and checked names, input and repeated code again.

## First pass: repeated code

The parts were written at the same time, so shared plumbing was written once per part. A search for equal runs of 6 lines found 127 pairs, but
most were imports and field lists, and it showed only 3 of the HTTP clients below. Listing every function by name, and searching for the library calls that
such plumbing must make (`NewRequestWithContext`, `time.After`), found the rest. `deadcode` found 1 function to remove. It misses methods of types that reach an
interface, so a count of each identifier's uses found 4 more.

### Merged

| Copies | Now |
|---|---|
| 10 of "send a request and check its status", with different limits on the error text, and 5 JSON writers | `internal/transport/httpcall`. Every caller accepts any 2xx status; no node answers one other than those that its callers expected. |
| 5 cancellable sleeps and 2 polling loops | `internal/system/wait` |
| 9 of `requireSuccess`, 2 of `must`, 2 of `expectNear` | `internal/testutil` |
| 2 parsers of a keyword | `strictyaml.ParseChoice` |
| 3 that mint a benchmark's token, 2 of `hasGap`, 2 of the wake interval's limit | `Cluster.MintToken`, `Entry.HasGap`, `config.MaxWakeInterval` |

`origin/status.go` became three files, and the second package named `remux` became `watch/tsstream`. Over 130 methods with a bare verb, such as
`serve` and `advance`, got their noun. A method whose receiver is that noun (`Cache.Get`, `Process.Kill`) did not.

### Defects

| Defect | Found by |
|---|---|
| `Directory.Close` left the lock held while any child was between fork and exec, because that child shares the descriptor. It now unlocks first. | One failure of an origin test; the cause is inferred, not reproduced |
| `bench peer hsl` printed help and exited with 0. `restart --timeout 0` was accepted, and could only fail after stopping a node. Duration flags refused `30 M`, which the configuration accepts. | Mistyped commands |
| A page and two comments gave 250 ms for the origin's quorum confirmations. The period is 100 ms. | Reading |
| `media`, `connlimit` and `tlsbatch` had no test of their own, and nothing checked that a page named in a comment exists. | The package list |

### Left apart

| Similar code | Why |
|---|---|
| The timer wheels of `delivery` and `loadgen` | One links sessions in place and cancels in O(1). The other is generic and never cancels. |
| `ingest/remux` and `watch/tsstream` | One keeps the container and any codec. The other converts three codecs to MPEG-TS. They share only library calls. |
| Failover in `publisher` and hedging in `relay` | An upload repeats without limit on probes of health. A fetch has a deadline and a hedge budget. |
| `admission.Pacer`, a session's allowance and `x/time/rate` | Lock-free and shared by workers; one field per viewer; and blocking callers. |
| Quantiles | A mergeable sketch, an interpolated histogram, a normal approximation and a sorted slice. |
| The utilities of `test/campaign` | Its checks share no code with what they check. |

`pki` is tested through `secrets`, `node` and the credential tests of `cmd/spillway`.

## Second pass: the benchmark, the tools and the manual

This pass read the production code of `internal/bench`, `cmd/spillway`, `config`, `strictyaml`, `units`, `media`, `operations`, `supervisor`, `process`,
`watch` and `dashboard` with its JavaScript, and `packaging/`, `.ci/run` and every page of `docs/`. It read their tests only where it changed them.

### Checks that could not fail

Every published result rests on the checker, so each of its exemptions was read with one question: what is the worst client that still passes?
Four exemptions were wider than the definitions in `docs/reference/metrics.md`. Each now has a scripted history in `checker_test.go` that passed before the fix.

| Check | The history that passed | Cause | Fix |
|---|---|---|---|
| `live_lag` | An edge pauses for 300 ms, and its viewer stays too far behind for the rest of the run. | A viewer was exempt if its edge had been dead at any time since it attached. | The exemption ends 5 s after the edge returns. |
| `failover` | A viewer skips three segments after its edge's death. | "Was its next segment saved in time?" was asked about the segment after the skip, which was not. The larger the skip, the surer the excuse. | It is asked about the first skipped segment. |
| `failover` | A viewer has no segment for over 5 s, and then its new edge dies too. | The second death replaced the record of the first. | It restarts the clock only within the limit. |
| `silent_stall` | No edge ever answers. | The client's own timer reports "no edge answers" every 4.5 s, and that counted as a notice that the stream is late. | Only the first of these in a row counts. |

The first version of the last fix ignored every such notice. That would have been unfair: with 4 s segments the timer can fire inside an ordinary
failover, and the next segment then follows the previous one by more than 5 s. Two notices in a row prove that the servers were silent for that long.
A viewer whose own link has dropped packets is still excused, because the generator cannot tell whether those explain the silence.

The metrics matched their definitions, with one exception. A rolling restart read an edge's CPU time before SIGTERM, so the drain was free in
`edge_gbps_per_core`. The time now comes from the exit status.

### Defects

Eleven scenarios with unusual values (no viewers, a 500 ms run, overlapping faults, 4,200 channels, a link with total loss) found the second row.
The others came from reading, and from typing the manual's commands with small mistakes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `bench scenarios/cup-final.yaml` without `--scale` would start 2,644 processes and then exhaust the memory. | The generator makes its buffers resident at the start, and that audience needs about 10 TiB. | The need is computed from the curves, and compared with the physical memory before any node starts. | `TestBenchRefusesAnAudienceBeyondTheMachinesMemory` |
| A 3 s run with a `rolling_restart` of 2 minutes had not ended after 100 s. | Other faults end with the run, but this one has its own loop. | Steps after the end are dropped. | `TestBenchInjectsEveryFault` |
| A `kill` or `restart` that hit a draining node had no effect, and the node started again. | A draining node no longer counted as running, so it got no signal. | The kill reaches it and cancels its restart. | `TestKillEndsAGracefulRestart` |
| `watch` beside `spillway.yaml` failed over HTTPS when it was given a token. | With a token it read nothing from the secrets, not even `ca.crt`. | It trusts that file if it exists. | `TestWatch` |
| A node whose role changed at a reload would never start again. | The supervisor matched nodes by name, and kept the old command. | Another role is another child. | `TestSupervisorFollowsTheNodeListAndStopsEdgesFirst` |
| `publish --channel` ignored `--token-file` and `--tls-certificate`. `cluster` accepted a negative `--stop-timeout`. `status EDGE` selected nothing. | No check; an exact comparison | Usage errors; roles and hosts match in any case. | `TestMistypedCommandLinesAreUsageErrors`, `TestSelectNodes` |
| On a machine without a C compiler, CI would install `gcc` without the C headers that the race detector needs. Nothing built the client for macOS and Windows. The package's pages lacked their images. | | `.ci/run` and `packaging/build-release` | |
| The README's commands, run in a clone, left `secrets/` with its private keys as untracked files. | | `.gitignore` | |

### Structure

The search for equal runs of 6 lines found only imports, field lists and the generated plots, and `deadcode` found nothing in these packages.
The repetition was again of the kind that differs in its text: reserving cores (2 copies), pinning the nodes of a role (3), finding a spare port (2),
polling while a child runs (2), reading a process's CPU time (2) and writing an output file (2). Each is now written once. Ten files had a second job,
which moved to a file of its own, such as `bench/outages.go` and `cmd/spillway/bench_report.go`. Names that were metaphors (`seat`, `tally`, `facts`, `longAgo`) were replaced.

### The manual

The README's deployment, and most commands of the pages on operations, security, ingest, HLS and benchmarks, were run from a fresh clone, the
peer benchmarks with small sizes. The three-machine deployment and the long measurements were not repeated. The limits in `docs/guides/capacity.md` were compared
with the constants, and the metric names with a running deployment. `TestManualNamesOnlyExistingCommandsFlagsAndScenarios` now checks every command
line of the manual against the executable; it found no error.

A generated `spillway.yaml` and `kickoff.yaml` were also saved in 60 other ways, such as with other line endings, tabs, quoted numbers and non-Latin text.
Each gave the same result, or an error that names the cause, or was a change of a path, which is taken literally.

### Upgrading from the first release

Two deployments of commit 382ad1a were upgraded one process at a time, on their own data directories and spools: one from the origin down to the edges,
and one in the opposite order. An old and a new `watch` each played live over UDP, live over HTTPS, and a replay throughout. After each of the 13 steps,
both versions joined again over both transports, and an HLS client fetched a segment.

No join failed. All 12 viewers got consecutive segments with the published digests and no stall, and the new nodes replayed what the old ones had saved.
In one deployment the live viewers of both versions jumped by 1.5 s, because the restarted synthetic publisher sent its next segment that much early.

### Tests on a small machine

`go test ./...` passed in three of three runs on 2 cores without root, in about 135 s. Without root the fault campaign skips itself, and without hls.js so does
`test/video`. One of the runs had hls.js, and took 295 s.

### Left as it is

| Finding | Why |
|---|---|
| `live_lag` does not cover the time between a viewer's last event and its move. | The generator does not know when the viewer gave up its edge. `docs/reference/metrics.md` states it. |
| `stall_ratio` offsets a skip against any earlier freeze that no skip has made up for, however old. | For a live viewer that freeze is what later forces the jump. For a replay viewer a skip is a `durability` violation anyway. |
| One host name that does not resolve keeps `spillway cluster` from starting. | Treating it as remote would silently leave a local node down. The error names the node, and selectors avoid the lookup. |
| YAML merge keys (`<<`) are refused as unknown keys. | The error is clear, and plain aliases work. |

## Third pass: a test failure, names and repeated code

### The supervisor's test

`TestSupervisorFollowsTheNodeListAndStopsEdgesFirst` timed out once in `.ci/run`, waiting for an event of the shell script that stood in for a node.
Then 2,880 repeats passed. The obvious guess was a race between a signal and the script's `trap`, but the script sets its traps before it reports its start,
and the test sends no signal before that report.

So many passes suggested a difference in the environment instead. A process inherits ignored signals, a shell cannot trap a signal that was ignored when it started,
and `nohup` ignores SIGHUP. The first run under `nohup` failed with the same symptom: every event arrived except `reload origin`. No record says how the
failed `.ci/run` was started, so this is a reproduction of the symptom, not a proof of that run's cause.

The product is not affected, because Go's `signal.Notify` installs its handler even for an ignored signal. The stand-in is now the test executable itself, which
handles signals as a node does. The assertions are unchanged, and 100 of 100 runs under `nohup` passed.

The reading found one real race, and left it. A node that gets SIGHUP between its start and its `signal.Notify` exits. It has served nothing by then, and the
supervisor starts it again with the new configuration.

### Repeated and dead code

The search for equal runs of 6 lines found 146 pairs outside the generated plots. This time each pair was read, including the 48 that the search ranks as
boilerplate. That mattered: the largest real repetition was among those. A comparison of the syntax trees of all function bodies was run too.

| Finding | Result |
|---|---|
| The simulations of `delivery`, `playout` and `origin/replica` each had a queue of timed events. | `testutil.EventQueue` |
| Three tests sent a request and returned its status and body. | `testutil.SendRequest` |
| Two switches in the campaign's sandbox mapped a role to its neighbor. | Two tables |
| The edge's worker chose among its sleeps in the function that also performed them, so the choice had no test. | `waitPolicy.chooseWait` decides without I/O. It gives the same wait for every input. |
| `Relay.PeekSegment` was called only by a test. `deadcode` misses it, and a count of each exported name's uses found it. | It is no longer part of the product. |
| `runCommand` exists in the benchmark and in the fault campaign, and `listURIs` in a peer benchmark and in a video test. | Left. The campaign does not rest on the benchmark, and the second has too few lines to deserve a package. |
| The three node types in `config` repeat their address fields, and two tests open a listener in a network namespace. | Left. The first is a list of keys without logic, and the second is one library call. |

The other pairs are imports, constants, fields, command headers and the steps of test cases.

### Names

All identifiers were split into words, and the list of distinct words was read. So were the further words of comments and test names. That takes minutes,
where reading the tree takes days, but it does not judge whole sentences.

| Was | Is |
|---|---|
| `getRoom`, `getMaxRoom` | `estimateFreeSlots`, `getMaxFreeSlots` |
| `shock` in `placement` | `surge`, as in the rest of the code |
| `piece` in `ingest` | `trackPart` |
| `findExcursions`, `weighRegions`, `judgeFailover` | `findLimitCrossings`, `computeRegionWeights`, `checkResumption` |
| `maxExcusedLoss`, `maxHarmlessLagMilliseconds` | `maxToleratedRandomLoss`, `deliveryLagWarningMilliseconds` |

The scenarios' windows `first_shock` and `second_shock` keep their names, because saved reports use them. Steering's reply lost `peers_have_room`, which no edge had ever read.

### The manual and its input

These ran from a fresh clone as written: the README's demo and deployment, the five-rendition push of `docs/guides/ingest.md`, and the drain, readiness check,
key rotations and rolling restart of `docs/guides/operations.md` and `docs/reference/security.md`. All worked. A viewer played through the rotations without a skip, but had
ended before the edges restarted. Every metric of the four node roles that the manual or an alert names was in a scrape.

Two configuration files, three scenarios, a key file and a token file were saved in 168 other ways. None was misread, and one error did not name its cause.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With an empty `--token-file`, `watch --steering` asked for `--token-file`. Without `--steering` it would mint a token of its own. | An empty token meant that none was given. | The error says that the file is empty. | `TestWatch` |

For a second or two after a cluster starts, `status` shows shields that avoid all three replicas. That is true, since the shields started before the origin
was ready, and it was left.
