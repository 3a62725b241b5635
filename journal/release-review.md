# A review of the last changes of 0.6.0

The changes after 293b9ee2 were read by a model that had written none of them. It confirmed no defect in the code. The changelog had the former hang timeout.

| Change | What was checked, by reading | Result |
|---|---|---|
| [Connections without a response](unanswered-connections.md) | Record numbers under a replayed opening, two successors, a lost ServerHello, and a former owner that resumes | Each handshake has new keys, and a client completes at most one. The table and its fragments are bounded. |
| Checkpoints in a mapping | A torn write, a change between mapped and large copies, a reused slot, SIGBUS | A write never touches the previous generation, and nothing truncates the file. |
| A hang timeout of 500 ms | Busy, starved, paused and draining processes | A kill needs five consecutive checks without a heartbeat and without a runnable thread. Heartbeats continue during a drain. |
| Inherited sessions first | Blocking calls and lock order on an engine's goroutine | It only takes mutexes, before the ledger's. |
| [Seniority in the session limit](session-limit.md) | Termination of the search, a verdict for a session that has ended, reused join handlers, a change of keys, tickets and joins of 0.5.1 | The parser of 0.5.1 ignores the new byte, and its join already has the field for the previous ticket. |
| Repeated Raft appends, and the origin's gates | A dropped append while probing and while replicating | It delays a follower by 250 ms and a heartbeat, and changes no commit rule. |

`go test -race -short` passed for steering, the origin, `viewerhttp` and `rawsocket`. Raw system calls lack the race detector's annotations, which could have caused false reports.

## Real players on long paths

`BenchmarkJoin` ran on a saturated machine, so its times are no measurement. The program had [steering's playlists of all variants](hls-join-floor.md), and the HTTP/2 server that was removed afterwards.
No join froze or failed, and hls.js reported no error of a playlist.

| Link | hls.js, MPEG-TS | hls.js, fMP4 | Shaka Player | Variant of hls.js within 2 s |
|---|---|---|---|---|
| 12 Mbit/s, 60 ms, 5% loss; 14 s each | 6 joins | 8 | 6 | At most the fourth of five |
| 60 Mbit/s, 90 ms, no loss; 12 s each | 4 | 4 | 4 | The top one in 7 of 8 |

## Risks that were not reproduced

- A successor restores an opening with the bytes that it has at that moment. If a paused kernel has acknowledged more, the connection waits 10 s for the handshake's timeout. Besides a lost copy,
  that can follow a second failure: a replica can have the SYN from the holder and the SYN-ACK from the server, but no ClientHello.
- The copies were tested only on virtual links. A network card must segment a merged ClientHello whose EtherType is not IP.
- A supervisor whose receiving thread alone is starved for 500 ms takes an idle node for a hung one. The restart keeps an edge's connections.
- After a partition, a steering node can wait 5 s for its earlier request of a summary before it sends the next.
