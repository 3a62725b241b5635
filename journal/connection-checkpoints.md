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

- Checkpoints take 4 to 10 µs of a request in a closed loop (`BenchmarkRequest`), and about 22 µs on these edges, whose caches are cold.
- I expected the record layer to gain at every bitrate. In a profile at 400 kbit/s, `memmove` halved, but the cipher took two thirds of that back, and goroutine stacks grew more often.
- TLS 1.3 encrypts a type byte after the content, which forces a copy. A record of a segment therefore ends before a byte that has this value, within 1,024 bytes of a fixed grid.
  The grid keeps a response's length independent of its content, so a finished response needs no file. In `BenchmarkSeal` on cold memory, the median of eight runs rose from 2.5 to 3.0 GB/s, but two runs were slower by a fifth.
  The lengths of the records reveal where that byte occurs. A segment's length already identifies it, and nothing but segments is sealed this way.

### Together with the copies

Three edges with service addresses ran in `spillway bench` on the links of `broadcast.yaml`, with separate audio. A patch removed both stores, and kept the supervisors and the network.
The variants ran side by side, on 8 cores each. Cells are the additional CPU time of the edges' processes for each byte, with one figure for each seed.

| Version | 450 viewers at 1 Mbit/s | 100 viewers at 8 Mbit/s |
|---|---|---|
| Before | **12.7%, 14.7%, 13.2%, 12.3%** | 8.8%, **10.5%** |
| Short checkpoints go through a mapping, and a copy's header is encoded without reflection | **10.3%**, 9.6%, **10.4%**, 8.2% | 5.4%, 7.9% |

In a profile of the first row, the two `pwrite` calls of each request took 1.8% of the time, and the reflection 0.4%. We did not time the two changes apart.

- A mapping of the sparse copies would need two page tables for each connection. So the file starts with two adjacent copies of 4 KiB for each slot, and the loader takes the newest complete one of four.
- The largest remaining cost is the write to the first replica, at 3.7%. Over half of that is the emulated switch and the replica's TCP, which run inside the sender's system call. To batch those writes [cost more](finishing-responses.md#the-cost).
- At 1 Mbit/s the cost is thus at the limit of 10%, and not safely below it. Process time lacks most interrupts, so the share of a whole core is smaller.

## Real players

[Performance](../docs/performance.md#restarts) has the results. Two things misled me.

- **The first mid-segment trials tested little.** A segment of 110 kB is in the kernel after one write. `--phase write` lowers the edge's capacity, so that its writes are short.
  Even then only 0 to 3 connections of a trial were in a write. `TestConnectionsSurviveTheEdgesProcess` and `TestBusyConnectionsSurviveEveryKill` cover that case in every run.
- **Freezes of 4 to 14 s in `--phase transfer` looked like lost requests.** `ss` showed BBR at 28 to 60 kbit/s: it takes the trial's rate limit for a policer, and keeps that estimate.
  That happened in 12 of 18 trials with a crash, and in 3 of 12 without any fault. I blamed the missing path observer of a continued connection. That was a real defect, because such a session
  timed out in a slow transfer, but its fix did not end these freezes. Why a crash seems to make them more frequent is not known.

## A model's review

A model that wrote none of this read `tlsrecord`, `checkpoint`, `httpsconn`, `connkeeper`, `resumption` and the takeover's orphans, with the rules of RFC 8446 and RFC 5246 as it knows them.
**It found no way to send two plaintexts under one record number, in either stage.** That is a reading and a set of tests, and no cryptographer's audit.

| Case | Why it holds |
|---|---|
| Alerts, KeyUpdate | They pass `beginOutputs`. An alert is either in the checkpoint, which then ends the connection, or follows a nil one. |
| Session tickets, TLS 1.2 | The first record number comes from opening what `crypto/tls` has sent. The explicit nonce is the record number. |
| A changed body | A name has the digest and the range, and the relay finds the file by its digest. Playlists, gzip and converted WebVTT are copied. |
| A hung process | The supervisor waits for its exit before the next one starts. |
| A paused machine, both stages at once | A copy has no receiving keys, so its holder seals nothing after the response, and the owner has saved that response first. |
| Memory and keys | Large copies share 1 GiB, and sockets 7/8 of the supervisor's descriptors. The reviewed code writes no key to a log or a named file. Swap and core dumps can hold keys, as with `crypto/tls`. |

Each of these defects now has a test.

| Defect | Effect |
|---|---|
| The end of a first segment's duplication reset `SO_PRIORITY`, which also withholds the FIN. | The machine's death cut that connection's segments, until its next short response: 12 of 12, and none of 12 afterwards. |
| A new process took an inherited response for uncopied. | The same after a crash and then the machine's death: 6 of 6, and none of 6 afterwards. |
| New viewers raced the restored sessions. | On a full edge, a continued viewer got status 503 after each of two kills. Native viewers can still take such a slot. |
| An empty line after a POST counted as a request. | A client could make its checkpoint grow without bound, and the checkpoint kept answered requests. |
| A multipart body with the file's length was taken for the file. | Wrong bytes. |
| Records were sealed after a failed withdrawal of the checkpoint. | It broke rule 2, but the socket was closed, so they never left the process. |
| Only a comment tied the record boundaries to `formatVersion`. | An upgrade that changed them would have reused nonces. A digest now pins each version. |

Two deviations remain, and neither reuses a nonce. A ChangeCipherSpec after a TLS 1.3 handshake is ignored, as in `crypto/tls`.
If requests precede an invalid record in one read, and the process dies before its alert, the next process does not know of that record.

The trials ran in network namespaces with OpenSSL's client and segments of 5 MB, in TLS 1.3 and in TLS 1.2 with AES-GCM and ChaCha20. Whole, Range and DASH responses arrived intact across a hang, two crashes,
a restart, a dead machine, and a crash followed by a pause or death of the machine. CBC suites and multipart responses were cut. KeyUpdate worked across two kills.
A revocation and the cap held across kills. `spillway restart` with four native and four HLS viewers took 0.3 s, and no request failed.
Repeated crashes lengthen the supervisor's delay, so a hang after three of them moved the address.

## A hang

With a timeout of 1 s, a hang in mid-segment froze ffmpeg for 3.9 s and Shaka Player for 3.2 s. The watchdog counts only checks at which every thread sleeps, so the timeout need not cover a starved process.
It is now 500 ms, and a node that has run for 10 s restarts without the former 100 ms. In four trials ffmpeg froze for 1.8 to 2.2 s, and Shaka Player for at most 0.4 s.
That is more than the 0.6 s that the change explains; the earlier trials were single runs, perhaps on busier cores, and did not alternate with these.
300 ms was rejected on paper: a supervisor whose reading thread is descheduled for that long would kill a healthy edge.

## Native viewers and inherited sessions

An inherited session needs its channel's timeline, and only HLS requests admitted the waiting ones first. A native viewer could attach in between. Every admission now does so,
and the sessions are decoded before the UDP engines start. `TestNativeViewerDoesNotTakeTheSlotOfAnInheritedSession` and `TestInheritedSessionIsAdmittedBeforeANativeViewer` show that. Reserving bare slots would have needed no timeline, but also a floor, which only the timeline states.
