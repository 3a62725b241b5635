# Connections that survive the edge's process

## Problem

A truncated fMP4 segment stops VLC, mpv and GStreamer for good, and they never change their edge. So `spillway restart` refused an edge with one such viewer,
and a crash ended its playback. The kernel can keep a socket open across processes, but `crypto/tls` exports no state.

## Design

`crypto/tls` performs the handshake. `tlsrecord` takes the secrets from its key log, and counts the records that it has sealed by opening them.
A resumed TLS 1.2 handshake logs nothing, so there the secret comes from the ticket. A CBC suite stays with `crypto/tls`, without checkpoints.

Before a response's first byte, `httpsconn` saves a checkpoint: the keys, the header, the playlist's text or the segment's digest and range, the unanswered requests and the session.
The supervisor holds a copy of each socket. The next process computes its offset from `TCP_INFO` and `SIOCOUTQ`, seals the same records again, and sends the rest.

| Choice | Rejected | Reason |
|---|---|---|
| Checkpoints in a memory file, two copies for each connection | A message to the supervisor, with an acknowledgement | Each response would wait for another process, and a paused supervisor would stop the edge. |
| A request is peeked, saved, and then removed from the socket | Read and then save | A kill between the two loses the request. |
| The rest of a segment is fetched by its digest | Repeating the request in the handler | A new session may be refused that rendition, or redirected. |
| `net/http` stays, and its hooks mark a response's end | An own HTTP/1.1 loop | The prototype's loop gained 5% to 13% on loopback. It would need its own hijacking, cancellation, chunking and limits. |
| A response of unknown length saves a nil checkpoint first | A checkpoint for each write | Only a reload that is held during an encoder's outage has one, and its players retry. |
| A planned exit waits 500 ms for handshakes | Continuing a handshake | It would mean an own verification of the client's Finished. A crash still closes a connection in that round trip. |

Any exit is treated as a crash. After its server's end, a connection saves and sends nothing more, so no cancelled handler's error becomes the answer.

## Why no record number seals two plaintexts

A record is a function of a checkpoint, and one function, `beginOutputs`, stands before the only sender. The package comment of `checkpoint` has the rules.

- `TestModelSealsNoRecordTwiceOnlyWithEveryRule` explores all 13,095 states of a model with crashes and copies. Without any one of its four rules, it finds a violation within 500 states.
- `TestNoCrashOrReplaySealsARecordTwice` crashes the real connection in saves and partial writes, offers stale checkpoints, and compares every byte that any process has sealed, sent or not.
  With `-crash-seeds 10000` it had 105,006 crashes and no difference. It fails if the nil checkpoint or the check of the offset is removed.
- `FuzzReceiver` gives the same records to `crypto/tls` and to the parser. 300,000 inputs found no difference.

The model shows that an old copy must never go beyond its response, even if the socket's offset fits it. Other machines therefore only finish responses.

## Cost and gain

`BenchmarkCheckpointCost` loads two or three edges at the same time, on 6 cores of a busy machine. Each viewer requests a playlist and a segment every 2 s over loopback.
Runs in turn differed by 20%, which hid these effects. The figures are each process's CPU time per segment, as ratios within one run.

| Change, alone | 1,200 viewers at 400 kbit/s | 250 viewers at 8 Mbit/s |
|---|---|---|
| Checkpoints and heartbeats, 6 runs | +5.3% to +8.0% | +2.4% to +4.0% |
| The record layer (d788ce02 against 0924ddff), 3 runs of each | **+3%** (+2% to +4%) | -5% (-2% to -7%) |

- Checkpoints take 4 to 10 µs of a request in a closed loop (`BenchmarkRequest`), and about 22 µs on these edges, whose caches are cold. Mapping the file would save two system calls a request, and is untried.
- I expected the record layer to gain at every bitrate. In a profile at 400 kbit/s, `memmove` halved, but the cipher took two thirds of that back, and goroutine stacks grew more often.
- TLS 1.3 encrypts a type byte after the content, which forces a copy. A record of a segment therefore ends before a byte that has this value, within 1,024 bytes of a fixed grid.
  The grid keeps a response's length independent of its content, so a finished response needs no file. In `BenchmarkSeal` on cold memory, the median of eight runs rose from 2.5 to 3.0 GB/s, but two runs were slower by a fifth.
  The lengths of the records reveal where that byte occurs. A segment's length already identifies it, and nothing but segments is sealed this way.

## Real players

[Performance](../docs/performance.md#restarts) has the results. Two things misled me.

- **The first mid-segment trials tested little.** A segment of 110 kB is in the kernel after one write. `--phase write` lowers the edge's capacity, so that its writes are short.
  Even then only 0 to 3 connections of a trial were in a write. `TestConnectionsSurviveTheEdgesProcess` and `TestBusyConnectionsSurviveEveryKill` cover that case in every run.
- **Freezes of 4 to 14 s in `--phase transfer` looked like lost requests.** `ss` showed BBR at 28 to 60 kbit/s: it takes the trial's rate limit for a policer, and keeps that estimate.
  That happened in 12 of 18 trials with a crash, and in 3 of 12 without any fault. I blamed the missing path observer of a continued connection. That was a real defect, because such a session
  timed out in a slow transfer, but its fix did not end these freezes. Why a crash seems to make them more frequent is not known.
