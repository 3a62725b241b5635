# HTTPS viewers and the egress budget

## Problem

The campaign reads the byte counter of each edge's link, and allows the capacity plus 50 ms in any 2 s. It first failed on an edge with 20% loss, and we gave the check an
allowance of 25% for such faults. That was a mistake: two of the next four long runs failed without any loss, at the end of a delay. Each showed a dip and then an equal peak.

## Finding the cause

We made every round a surge that overloads all six edges, with the same fault on each, and logged `TCP_INFO` of every viewer connection ten times a second. On an edge of 20 Mbit/s, which sends 250 kB in 100 ms:

- One connection held 586 kB that the pacer had charged over the previous 2.5 s. When its retransmission got through, the link carried 998 kB in one sample.
- Reordering alone made TCP retransmit 220 kB in two samples. HLS charged retransmissions only at its next response, and the tunnel never did.

So the pacer limited what the edge *wrote*, and the promise is about what the kernel *sends*.

## Options

Each row is one run of 48 faults with 20% loss, in which 40% of the viewers use HLS and 20% the tunnel. It has about 4,100 windows of 2 s above 70% of the capacity, sampled every 100 ms.

| Variant | Highest egress / capacity | Windows above 1.025 |
|---|---|---|
| Before | 1.25 | 732 |
| Only `TCP_NOTSENT_LOWAT` of 10 ms at the capacity, without any charge for retransmissions | 1.24 | 693 |
| Only A: reconcile the pacer with the kernel's counters (two seeds) | 1.08, 1.04 | 2, 2 |
| B and C without A | 1.07 | 108 |
| A and B | 1.03 | 3 |
| B, C, and of A only the charge for retransmissions | 0.99 | 0 |
| **A, B and C** (two seeds) | 0.97, 0.97 | 0, 0 |

- **A.** Every 50 ms, while a connection has unacknowledged data, the edge charges what the kernel has sent beyond the charges, or refunds what it has not sent. That counts
  retransmissions, handshakes and headers, and lets other viewers use the time that a stalled one leaves. It can only react to a burst.
- **B.** A write waits until the socket is writable, *before* it is charged, with a low-water mark of 10 ms at the capacity. A stalled connection then holds about one write.
- **C.** A worker charges a tunnel's datagrams when it sends them to the bridge. If they wait there for over 40 ms, they are charged again.

With a delay instead of the loss, the highest egress went from 1.20 to 0.98, and with isolated edges it is 0.98. The check's allowance is gone.

We rejected two designs without building them. Limiting each write to the free congestion window makes the backlog smallest, but costs a wake-up for every few packets, and so most of
[the gain of large writes](hls-throughput.md). Dropping stale datagrams at the bridge is simpler than C, but would drop a first segment during TCP's slow start on a long path.

## Wrong guesses

- We expected the low-water mark to be the fix. By itself it only moves the backlog: into the blocked write, which has already been charged, and into the bridge's socket.
- Our first comparison said that A alone was enough, at 0.96. It had seven deployments on eight busy cores, so no edge was full for long. The table is from runs in which the recorder was delayed
  for under 1% of the time.

## Two faults of the first version

A second reader found both, and reproduced them in tests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One client without a credential drew 60 Mbit/s of 404 responses from an edge of 20 Mbit/s, which would silence its UDP viewers. | Handshakes and errors were now charged, but nothing delayed them, so the pacer's debt had no bound. | Writes without a charge share a quarter of the capacity. | `TestErrorResponsesTakeOnlyAPartOfTheBudget` |
| HLS viewers with 25% retransmissions took 12.4 Mbit/s of their part of 10. | Retransmissions were charged only to the whole edge. | The next write also charges them to the HLS part. | `TestRetransmissionsCountAgainstTheHLSPartOfTheBudget` |

## Cost

`spillway bench peer hls --rounds 3`, in four alternating runs on 8 idle AMD EPYC cores, with a reconciliation every 20 ms:

| Version | Gbit per CPU second | Ratio to nginx |
|---|---|---|
| Before | 9.6, 9.2, 9.8, 10.7 | 1.67, 1.45, 1.52, 1.70 |
| After | 8.5, 9.0, 9.6, 9.6 | 1.60, 1.58, 1.50, 1.57 |

The median fell by 4%, which is within the spread. We then chose 50 ms, whose peak egress was no higher. An edge without HTTPS traffic runs no timer.
The final version, with the two fixes above, had 9.6, 8.8 and 9.2 against 9.4, 10.5 and 9.6 in three more alternating runs. So the cost is probably real, at about 5%.

That version also repeated the targeted plan with a new seed: loss, delay and isolation, each with the usual and the TCP-heavy audience. Its highest egress in those 288 faults was 0.99.

## A process that hangs

Media3 never aborts a download: `shouldCancelChunkLoad` is false, and a change of pathway affects only the next request. Each download that a paused edge leaves unfinished
costs its player about 7 s. With half a megabyte in the kernel, a viewer on a link of 20 Mbit/s depended on the process for a third of the time.

| Option | Result |
|---|---|
| The temporary pathway that interrupts hls.js | Not used. It would rescue the benchmark's built-in player, which inherits that behaviour from hls.js, and no real one. |
| A watchdog that kills the process, so that its connections are reset | Not built. It turns each long pause into a crash. |
| **The kernel takes the whole segment** | Only a download that is still in the edge's pacer, or whose request is under way, is lost. |

The limit is the viewer's share of the capacity that is not granted, over 4 s, and at most 10 ms at the capacity. A full edge thus behaves as before. The send buffer is set to 2 MiB
and then unlocked, because the kernel's own tuning follows the congestion window. None of this helps when the machine or its link dies.

## Limit

Each stalled connection can hold one write: 10 ms at the capacity, and at most 256 KiB, plus half the low-water mark. Many can resume in the same instant, so the edge [keeps room for those bytes](bug-resumed-connections-exceed-capacity.md).
