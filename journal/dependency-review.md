# Reading the code against what it relies on

Tests written with the code share its assumptions. This review read the code against the source or specification of each dependency, and
read the edge's sender for what a false report or an odd timeline can do. A second pass opened the texts that the first had taken from memory, and ran
real ffmpeg and Chromium on inputs that no test used. A third read the standards behind tokens, nonces and keys.
Every fault below has a test, unless its row says otherwise.

## Faults of the first pass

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
| 11 | A connection above a listener's limit waited until its client timed out | The limit stopped calling `accept`. | `internal/transport/connlimit` accepts and closes it, for viewers, nodes and ingest. | viewerhttp `TestConnectionsAboveTheLimitAreRefused` |

The first fix for 4 was wrong. It also counted expired entries, which take no time to play, so a replay that had fallen out of the window reached
sequence 14 instead of 120 in the same time. `TestReplayCrossesExpiredEntriesFasterThanItMayFetch` keeps that case.

For 6, a source address per edge session would also cover a NAT that maps to a secondary address. It costs 24 bytes per session and a control message
per burst, and an edge has one viewer address, so that case is left to `viewer_listen_address`.

## Faults of the second pass

Each input ran for 40 to 70 s through a local cluster, with ffmpeg 5.1 as the encoder and both the player page and `spillway watch` as viewers.
Segments of 1, 4 and 6 s, irregular keyframes, audio-only channels, HEVC through `watch`, and an encoder restart played without a gap or an ingest error.
The rest did not, or the reading found a mismatch.

| # | Fault, as measured | Cause | Fix | Test |
|---|---|---|---|---|
| 12 | With separate audio and keyframes every 2.4 s, 4 of 24 s of audio were lost. With 1.92 s, 7 of 33 entries were gaps. | Audio files were matched whole with video files, and their boundaries drift apart. | [Audio is cut again](ingest-alignment.md#audio-that-drifts). | ingest `TestSeparateAudioThatDriftsFromVideoIsComplete` |
| 13 | A segment of 0.3 s changed places with the next one, in one rendition | Start times matched within half of the longer duration. | Half of the shorter one. | `TestTimeline`, short segment |
| 14 | A ladder with an audio-only variant had 24 gaps in 31 entries, and the output of `watch` gave 1,151 lines of decoder warnings | The variant drifted as in 12, and every viewer started with it. | It is omitted beside video, as hls.js omits it. | `TestAudioOnlyVariantIsOmittedBesideVideo` |
| 15 | After the publisher lost its spool, the page stayed without a picture | Separate audio arrived before any ladder, and became an audio-only entry. | Unlisted audio waits 1.5 segment durations for video. | `TestTimeline`, unlisted audio |
| 16 | With `-hls_time 0.5` or `-hls_start_number_source datetime`, nothing was saved | gohlslib refuses a target duration of 0 and sequence numbers from 2^31. Ingest uses neither. It also keeps only the last `EXT-X-MAP`, and ingest resolved no absolute or percent-encoded URI. | Ingest reads the few lines that it needs from media playlists. | `TestMediaPlaylistListsUploadPaths` |
| 17 | The wrap of MPEG-TS timestamps was a discontinuity | Timestamps were unwrapped only within a segment. | They are unwrapped towards the end of the timeline. | `TestTimestampWrapIsNoDiscontinuity` |
| 18 | One changed byte in `SPOOL/ingest` went into every later fMP4 segment | The file had no checksum, and its directory was not synced. | Both are added. A file without a checksum still opens. | `TestCorruptHeadersAreNotPrependedToSegments`; none for the sync |
| 19 | An fMP4 channel never resumed after the loss of the spool | ffmpeg sends the initialization section once. | The manual adds `-hls_fmp4_init_resend 1`, and the error names it. Reading the section back from the origin was not tried. | The fault campaign |
| 20 | Segments of 2.002 s had a target duration of 3 s, so the page's lag limit was 9 s | The nominal duration was rounded up, where the rule is only that no rounded duration exceeds the target. | A tolerance of 100 ms, shared with ingest. | hls `TestTargetDurationOfFractionalSegments` |
| 21 | A live playlist lasted 6 s with a target duration of 4 s; RFC 8216 6.2.2 requires 12 s | The window was always 6 entries. | It grows to 5 target durations, or the 16 entries that an edge has. | `TestLiveWindowGrowsForShortEntries` |
| 22 | `_HLS_part` without `_HLS_msn` got status 200 | The parameter was ignored. | 400, as the successor draft requires. | `TestBlockingReloadRendersOncePerChange` |
| 23 | For HEVC in a browser without it, the page said that the server did not answer, and joined again for ever | Every error whose name begins with `manifest` counted as a failed request. | A final error that names the codecs. | video `TestPageNamesCodecsThatTheBrowserLacks` |
| 24 | The page allowed rendition 3 under a limit of 2 | hls.js omits variants that it cannot decode, so its indexes are not the edge's. | The page converts by `STABLE-VARIANT-ID`. | `TestPageConvertsRenditionLimitToLevelIndex` |
| 25 | At a gap the page reported each segment several times, and called a healthy edge not ready | hls.js tries each rendition, and then penalizes the pathway. | One report, the true reason, and no exclusion of that edge. | `TestPageReportsGapOnceWithItsReason`; none for the exclusion |
| 26 | A correctly signed token with truncated JSON, or with `alg` repeated as `none`, was accepted | gjson validates nothing and returns the first duplicate. Only a holder of the key can make such a token. | Validation, and the last duplicate. `BenchmarkAnswerJoin` stayed at about 4 µs on a busy machine. | auth `TestUnusualJSONAgreesWithReferenceParser` |
| 27 | A certificate file with a byte-order mark contained "no PEM data" | `encoding/pem` wants a block at the start of a line. | The mark is removed. | secrets `TestFilesWithByteOrderMarkAndCRLFAreRead` |
| 28 | Any 2xx status was a success, and a body above the limit was cut without an error | Merging the HTTP helpers took the widest rule. | See below. | httpcall `TestOnlyListedStatusCodesSucceed`, `TestBodyAboveMaxLengthIsAnError` |
| 29 | The fix of 16 lost every segment with a name such as `cup-10:20:30.ts`, which ffmpeg's `-strftime` can write | `url.Parse` took `cup-10` for a scheme, and returned an empty path. | Only the query and the channel's prefix are removed. | ingest `TestMediaPlaylistListsUploadPaths`, colons |
| 30 | Despite the fix of 15, an omitted audio track that arrived first after an outage of over 10 s gave a false gap and an audio-only entry | Audio from before the outage was still queued, so its age made the video seem overdue. | The queue is emptied when audio and video have both stopped. | `TestTimeline`, long outage |
| 31 | After the fix of 15, an audio-only push without a multivariant playlist saved nothing if it ended within 1.5 segment durations | Only the next upload ended the wait for video. | A timer, a full queue or the publisher's exit ends it too. | `TestTimeline`, short audio-only push and audio-only file |

No node sends a status that made 28 give a wrong answer, but three callers had no second line of defense: a feed health check would have passed on 204, and the
benchmarks' fetches of metrics and of files would have taken an empty or partial body for the whole. The others decode JSON or check a frame or digest. The first
idea was to require 200 for every GET. That was wrong: the origin answers the publisher's health check with 204, so no publisher would have found a healthy replica.
Now 200 is the default, the publisher adds 204, and the operations client adds 202 and 204 for stop and reload.

## Faults of the third pass

The first two passes knew the JWT standards only from quotations, and the rules of AES-GCM and HKDF from memory. This pass opened these texts, and
compared `internal/protocol/auth`, `wire/sealer.go` and `hls/ticket.go` with them.

| Text | What was read | Copy on GitHub |
|---|---|---|
| RFC 7515, JWS | Sections 2 to 5.1, and 5.2 up to step 8 | The English text in `tex2e/rfc-translater` |
| RFC 7518, algorithms | 3.1 and 3.2 | The same |
| RFC 8725, JWT practices | 2.5 to 3.1, most of 3.2, and 3.5 to 3.11 | The same |
| RFC 5869, HKDF | 2 and 3 | The same |
| RFC 7519, JWT | `NumericDate`, and 3 to 9 | A plain text copy |
| RFC 5116, authenticated encryption | 2 to 3.2, 4 and 5.1 | `pingu342/rfc` |
| Go 1.26 | `NewGCM`, its `Seal` and `Open`, HKDF, and the decoder of `encoding/base64` | |

NIST SP 800-38D was found only as quotations of section 8, and SP 800-56C only as the description in OpenSSL's `sskdf.c`. RFC 8037 was not read,
because it adds elliptic-curve algorithms and tokens use only HS256.

| # | Fault, as measured | Cause | Fix | Test |
|---|---|---|---|---|
| 32 | A correctly signed token with a line break in any part, or with Latin-1 text in its header or claims, was accepted. RFC 7519 7.2 forbids both. | Go's base64 decoder skips CR and LF, and gjson does not check UTF-8. | Both are checked. | auth `TestTokenWithLineBreakOrInvalidUTF8IsRejected` |
| 33 | The client accepted a token that was wrapped over two lines or began with `Bearer `. Steering could then only call it invalid. | The client checked only the number of parts and the signature's length. | The error names the character and its offset. | `TestParseCredentialNamesTheProblem` |
| 34 | 2 s after a token's expiry, steering answered an HLS join with a playlist whose URLs got 403 from the edge | RFC 7519 4.1.4 allows a leeway. Steering applied 30 s, but wrote the bare expiry into the ticket. | The ticket expires when the leeway ends. The same request gets 200. | `TestVerifyTokenReturnsTheLastTimeOfAcceptance` |
| 35 | After 2^32 control messages, a session's nonces repeated. RFC 5116 5.1.1 says that this makes forgeries trivial. | The 32-bit counter wrapped. At 100 messages per second that takes over a year, so no viewer is likely to have met it. | The prefix changes at the wrap. The peer rejects the new prefix, so the viewer must attach again; that step has no test. | wire `TestNonceDoesNotRepeatWhenTheCounterWraps` |

Fault 32 survived the second pass because that pass took golang-jwt as its reference, and golang-jwt uses the same base64 decoder.
The new checks cost nothing measurable: in three alternating runs on a busy machine, `BenchmarkAnswerJoin` took 3.07, 3.22 and 3.15 µs before, and 2.94, 3.18 and 3.26 µs after.

Every test of the key derivations was a round trip, which still passes if both ends are wrong in the same way. OpenSSL 3.0's `SSKDF` and `HKDF` give the same
values as the join's derivation and the ticket key, and `derivation_test.go` now holds those values.

These differences from the texts remain on purpose.

| Difference | Why it stays |
|---|---|
| RFC 5116 3.1 requires devices that share a key to coordinate their nonces. Steering nodes and session ends draw random values instead. | Coordination needs durable state on the join path. Steering counts up from a random 96-bit value, so n process starts that issue T tickets under one key overlap with a probability of about nT / 2^96. For 131,000 starts and 12 days at a million joins per second that is 2^-39, and SP 800-38D allows 2^-32. A session key has only a few 64-bit prefixes. |
| RFC 5869 3.3 advises against one HMAC over both the secret and its context, which is what the join's derivation is. | It is the one-step method of SP 800-56C, not HKDF, and its secret is already an HMAC output. [Steering's throughput](steering-throughput.md) has the gain. |
| `"nbf": null` counts as absent, although RFC 7519 4.1.5 requires a number. `cty` is ignored. | Serializers write null for an unset field, and refusing it protects nothing. A nested token fails anyway, because its payload is not JSON. |
| RFC 8725 3.8 requires a check of `iss` and `sub` if they are present. | A deployment has one issuer, the holder of the key, and no list of subjects. |
| Under `GODEBUG=fips140=only`, the client panics in `hmac.New`. | Go then refuses the 13-byte salt, and explicit GCM nonces too. Support would need another wire format, so `docs/reference/security.md` states the limit. |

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
| The recovery argument in `docs/reference/origin.md` | The same, by reasoning | Double votes, adopting a log that truncates, stale messages between incarnations, files of uncommitted entries, removal of orphans. No way was found to lose or change an acknowledged segment. |
| `disk`, `origin/storage`, the spool | The rules of `fsync` and `rename`, from memory | File sync, rename, directory sync. A failed append is rewritten, not synced again. A removal cannot overtake a new copy. The numbering is synced before its first use. |
| `wire`, `delivery`, `admission`, `congestion`, `edge` | Reading, and 3,000 cases of `TestArbitraryFeedbackAndTimelinesLeaveTheLedgerExact` | No panic, busy loop or ledger drift with durations from 1 ns to 10 min, changing ladders, gaps, restarted timelines and arbitrary measurements. Nonce prefixes, counters and cookies, by reading. |
| `fec` | `klauspost/reedsolomon` 1.15.0: `LowLevel`, the amd64 and arm64 `galMulSlice` | The zero `LowLevel` is valid, multiplication in place is safe, and source and repair indexes are disjoint, as a Cauchy matrix needs. |
| `udp` | Linux `net/ipv4/udp.c` (the GSO checks, `udp_sendmsg`), and excerpts of `__sys_sendmmsg`, `udp_cmsg_recv`, `run_bpf_filter` and `ip_cmsg_send` | 54 symbols and an announcement fit both GSO limits. `sendmmsg` hides an error after a partial success, and the sender meets it again by resuming at that message. The GRO size is an `int`. The reuseport program sees the payload. A mapped `IPV6_PKTINFO` selects an IPv4 source. Buffers stay reachable during system calls. |
| `hls` | RFC 8216 sections 3, 4.1, 4.3.4.2, 4.3.5, 6.2 and 6.3; of its successor draft, only quotations of 6.2.5.2 and of `EXT-X-GAP` | Sequence and discontinuity numbers as the window moves, the limits and the timeout of `_HLS_msn`, `EXT-X-START`. In six real streams the largest segment was 0.89 to 1.26 times the declared average, where `BANDWIDTH` says 1.25. |
| The player page | hls.js 1.7.5: the level, latency, error and content steering controllers | The setter of `targetLatency`, and the order of levels. |
| `auth` | The texts of the third pass; the behavior of golang-jwt 5.4.0 | Keys have 256 random bits, and signatures are compared in constant time. The header selects no algorithm and no key. The last duplicate name counts, and unknown claims are ignored. The audience is required, as a string or a list. |
| Nonces and keys | The same | Nonces have 12 bytes and tags 16. Sealing in place overlaps exactly, and never with the associated data. The version and the header are authenticated. Both ends of a session draw their prefix from `crypto/rand`. Each encoding has a random key. HKDF may omit its salt. |
| `feed`, `viewerhttp`, `tunnel` | Go 1.26 `net/http`: `server.go`, `transport.go`, `transfer.go` | The server clears a handler's write deadline before the next request, and its read timeout does not cancel a blocking reload. A trace hook lifts the limit on 102 responses. Reading exactly `Content-Length` bytes frees the connection. Nodes and viewers use no HTTP/2. |

## Seen and left

These come from reading or from a single trial; none has a test.

- Limits are per session. The holder of a token can open many sessions, or attach again and again; each attach adds to the edge's backlog of joins.
- A viewer that saves up its reports can make the uplink estimate fall to the edge's current traffic for a few seconds.
- An encoding's repair symbols are not counted in the edge's cache size, and can double it. A 16 MiB segment does not fit a cache of the minimum size.
- HLS forbids any change of the target duration, and a late segment replaces a gap in a replay playlist that was already served. It also has no way to end an `EXT-X-MAP` when a channel changes from fMP4 to MPEG-TS.
- A keyframe interval far above `--segment-duration`, such as x264's default of 10 s, gave 4 gaps in every 5 entries, and the page never started. The error names the flag.
- Entries shorter than 3/16 of the target duration still give a live playlist of under three target durations.
- The oldest entry of a replay playlist can expire before it is fetched, where RFC 8216 6.2.2 wants it to stay for a playlist's duration.
- With segments over 10 s, the server's write timeout closes a blocking reload before its 503.

## Not checked

`playout`, `placement` and `bench`, which rest on no specification, and the segment fetches of `relay`; the full texts of the two NIST publications and of the successor draft of HLS;
the assembly of the Reed-Solomon kernels; kernels other than 7.3, so not the `EINVAL` branch of fault 7; how stock players retry a closed join connection;
HEVC in a browser; encoders other than ffmpeg.
