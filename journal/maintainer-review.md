# A maintainer's review

## Problem

The parts were written at the same time, so shared plumbing was written once per part. A search for equal runs of 6 lines found 127 pairs, but
most were imports and field lists, and it showed only 3 of the HTTP clients below. Listing every function by name, and searching for the library calls that
such plumbing must make (`NewRequestWithContext`, `time.After`), found the rest. `deadcode` found 1 function to remove. It misses methods of types that reach an
interface, so a count of each identifier's uses found 4 more.

## Merged

| Copies | Now |
|---|---|
| 10 of "send a request and check its status", with different limits on the error text, and 5 JSON writers | `internal/httpcall`. Every caller accepts any 2xx status; no node answers one other than those that its callers expected. |
| 5 cancellable sleeps and 2 polling loops | `internal/wait` |
| 9 of `requireSuccess`, 2 of `must`, 2 of `expectNear` | `internal/testutil` |
| 2 parsers of a keyword | `strictyaml.ParseChoice` |
| 3 that mint a benchmark's token, 2 of `hasGap`, 2 of the wake interval's limit | `Cluster.MintToken`, `Entry.HasGap`, `config.MaxWakeInterval` |

`origin/status.go` became three files, and the second package named `remux` became `watch/tsstream`. Over 130 methods with a bare verb, such as
`serve` and `advance`, got their noun. A method whose receiver is that noun (`Cache.Get`, `Process.Kill`) did not.

## Defects

| Defect | Found by |
|---|---|
| `Directory.Close` left the lock held while any child was between fork and exec, because that child shares the descriptor. It now unlocks first. | One failure of an origin test; the cause is inferred, not reproduced |
| `bench peer hsl` printed help and exited with 0. `restart --timeout 0` was accepted, and could only fail after stopping a node. Duration flags refused `30 M`, which the configuration accepts. | Mistyped commands |
| A page and two comments gave 250 ms for the origin's quorum confirmations. The period is 100 ms. | Reading |
| `media`, `connlimit` and `tlsbatch` had no test of their own, and nothing checked that a page named in a comment exists. | The package list |

## Left apart

| Similar code | Why |
|---|---|
| The timer wheels of `delivery` and `loadgen` | One links sessions in place and cancels in O(1). The other is generic and never cancels. |
| `ingest/remux` and `watch/tsstream` | One keeps the container and any codec. The other converts three codecs to MPEG-TS. They share only library calls. |
| Failover in `publisher` and hedging in `relay` | An upload repeats without limit on probes of health. A fetch has a deadline and a hedge budget. |
| `admission.Pacer`, a session's allowance and `x/time/rate` | Lock-free and shared by workers; one field per viewer; and blocking callers. |
| Quantiles | A mergeable sketch, an interpolated histogram, a normal approximation and a sorted slice. |
| The load generator's `getrusage`, and `bench/usage` | Four lines that cannot fail, against a call that can. |
| The utilities of `test/campaign` | Its checks share no code with what they check. |

`pki` is tested through `secrets`, `node` and the credential tests of `cmd/spillway`. `watch --duration` exits with 0 even if no segment arrived.
