# Reading the code against what it relies on

Tests written with the code share its assumptions. This review read the code against the source or specification of each dependency, and
read the edge's sender for what a false report or an odd timeline can do. Every fault below had a test that failed before its fix.

## Faults

| # | Fault, as measured | Cause | Fix | Test |
|---|---|---|---|---|
| 1 | After a publisher restart, a new segment filled the gap of an older sequence number | The next index was derived from the spool. If only a late record was left, that was the index of its old entry. The origin took the new entry for a late fill. | A late record stores the channel's highest index. | origin `TestRestartWithOnlyALateSegmentInTheSpoolReusesNoSequence` |
| 2 | A replay of segments 1.6 times their nominal bitrate stalled for 29% of the time on a 20 Mbit/s link | An older entry has no predecessor to average over, so the allowance was 1.15 times the nominal rate. | The allowance covers the real-time rate of the segment being sent. | delivery `TestReplayAboveTheNominalBitrateDoesNotStall` |
| 3 | One 20 ms segment with a key frame raised the floor of every viewer by 79%. A full edge sheds viewers when floors rise. | Length divided by duration entered the mean with the weight of a whole segment. | Entries are weighted by duration: under 1%. | `TestSegmentOfOneFrameBarelyMovesTheMeanRate` |
| 4 | One session made the edge fetch and encode all 1,001 segments of a channel within 10 s | The allowance counted bytes sent. Reporting a transfer complete costs none, and also adds a sample to the network's prior. | 4 starts per segment duration, after a burst of 16. | `TestFalseCompletionsDoNotFetchTheReplayWindow` |
| 5 | A viewer kept 1.26 Mbit/s on an edge with 0.2 Mbit/s per viewer | A grant was renewed only when a transfer started, and the viewer never finished one. | After 4 segment durations a transfer follows the current grant. | `TestUnfinishedTransferDoesNotKeepItsGrant` |
| 6 | With a wildcard `viewer_listen_address`, neither steering nor an edge could be reached at a secondary address | The routing table chose the reply's source, and viewers and NATs discard such a reply. | Steering replies from the request's address (`IP_PKTINFO`). An edge binds to its viewer address if the machine has it. | `TestWildcardListenerReplies...` in both, udp `TestReplyLeavesFromTheAddressOfItsRequest` |
| 7 | Every burst towards a path MTU below the datagram size was dropped | `udp_send_skb` refuses a GSO segment that it would fragment as a single datagram: `EMSGSIZE`, or `EINVAL` before Linux 6.14. | That message is sent without GSO. Other viewers keep it. | udp `TestDatagramsAboveThePathMTUAreSentWithoutGSO` |
| 8 | One HLS ticket got 1,000 of 1,000 simultaneous requests for an initialization section; playlists took the same path | Only segments were limited, and all HLS viewers share one pacer. | 16 per target duration, after a burst of 32. | hls `TestSharedTicketCannotMultiplyItsGrant` |
| 9 | A playlist with target duration 2 listed a 6 s segment | The target came from the newest entry, and `--segment-duration` had changed. | The largest listed value. | `TestTargetDurationCoversEntriesOfAnEarlierEncoder` |
| 10 | A correctly signed token with `alg: none`, or an unknown `crit` extension, was accepted | The header was never read. Only a holder of the key can make such a token. | Both are checked; the usual header costs one comparison. | auth `TestTokenChecks` |
| 11 | A connection above a listener's limit waited until its client timed out | The limit stopped calling `accept`. | `internal/connlimit` accepts and closes it, for viewers, nodes and ingest. | viewerhttp `TestConnectionsAboveTheLimitAreRefused` |

The first fix for 4 was wrong. It also counted expired entries, which take no time to play, so a replay that had fallen out of the window reached
sequence 14 instead of 120 in the same time. `TestReplayCrossesExpiredEntriesFasterThanItMayFetch` keeps that case.

For 6, a source address per edge session would also cover a NAT that maps to a secondary address. It costs 24 bytes per session and a control message
per burst, and an edge has one viewer address, so that case is left to `viewer_listen_address`.

## Shedding HLS joins

An HLS join is mostly a TLS handshake, so a 503 after it would save nothing. `TCP_INFO` gives the age of the ClientHello when it is first read. That is the
wait in the backlog and for a core, without the viewer's round trip, and steering applies its UDP rule to it (over 100 ms for 500 ms).

A throwaway open-loop client offered 2,000 new connections per second for 8 s, with a 5 s timeout, to `viewerhttp.Serve` with an empty handler, an RSA
certificate and `GOMAXPROCS=1`. Both ran on 4 cores over loopback, three times alternately.

| | Served, of 16,000 | Their p50 | Refused | p99 of a refusal | Timed out |
|---|---|---|---|---|---|
| Without shedding | 1,629 to 2,323 | 2.6 to 4.3 s | 0 | | 13,677 to 14,371 |
| With it | 4,403 to 5,751 | 0.9 s | 10,249 to 11,597 | 1.0 to 1.1 s | 0 |

The price is that a burst which would have cleared in a second or two now loses some connections, and that the refusal has no `Retry-After`.

## Checked without finding a fault

| Code | Source | What was checked |
|---|---|---|
| `origin/replica` | `go.etcd.io/raft/v3` 3.7.0: `rawnode.go`, `raft.go`, `read_only.go`, `storage.go` | Votes and append responses wait for every earlier record. Skipping the sync for a commit index agrees with `MustSync`. Only stable entries are applied. Removing and adding a voter resets its match index and cannot commit more. Read contexts are counters within a term, in which a restarted replica never leads. `MemoryStorage` copies snapshots, so the log writer shares none. |
| The recovery argument in `docs/origin.md` | The same, by reasoning | Double votes, adopting a log that truncates, stale messages between incarnations, files of uncommitted entries, removal of orphans. No way was found to lose or change an acknowledged segment. |
| `disk`, `origin/storage`, the spool | The rules of `fsync` and `rename`, from memory | File sync, rename, directory sync. A failed append is rewritten, not synced again. A removal cannot overtake a new copy. The numbering is synced before its first use. |
| `wire`, `delivery`, `admission`, `congestion`, `edge` | Reading, and 3,000 cases of `TestArbitraryFeedbackAndTimelinesLeaveTheLedgerExact` | No panic, busy loop or ledger drift with durations from 1 ns to 10 min, changing ladders, gaps, restarted timelines and arbitrary measurements. Nonce prefixes, counters and cookies, by reading. |
| `fec` | `klauspost/reedsolomon` 1.15.0: `LowLevel`, the amd64 `galMulSlice` | The zero `LowLevel` is valid, multiplication in place is safe, and source and repair indexes are disjoint, as a Cauchy matrix needs. |
| `udp` | Linux `net/ipv4/udp.c` for the GSO checks; the rest from memory and the package's tests | 54 symbols and an announcement fit both GSO limits. The reuseport program equals `GetGroupIndex`. Buffers stay reachable during system calls. |
| `hls`, `auth` | The quoted rules of RFC 8216 4.3.3.1 and RFC 8725 3.1; the rest of 8216bis, 7515 and 7519 from memory | Sequence and discontinuity numbers, `_HLS_msn`, version 6 for `EXT-X-MAP`; audience, expiry, duplicate claims. |

## Seen and left

These come from reading; none has a test.

- Limits are per session. The holder of a token can open many sessions, or attach again and again; each attach adds to the edge's backlog of joins.
- A viewer that saves up its reports can make the uplink estimate fall to the edge's current traffic for a few seconds.
- If all three origin disks are wiped, sequence numbers restart. An attached session then waits for its old next number, and an edge can serve replay entries of the old timeline for `replay_lifetime`.
- An encoding's repair symbols are not counted in the edge's cache size, and can double it. A 16 MiB segment does not fit a cache of the minimum size.
- HLS forbids any change of the target duration, and a late segment replaces a gap in a replay playlist that was already served. It also has no way to end an `EXT-X-MAP` when a channel changes from fMP4 to MPEG-TS.

## Not checked

`playout`, `relay`, `feed`, `placement`, `ingest` and `bench`; the Reed-Solomon kernels of other processors; kernels other than 7.3, so not the `EINVAL` branch of fault 7;
how stock players retry a closed join connection.
