# Shorter repairs in an HLS join

## Problem

The start p99 in the kickoff of `broadcast.yaml` was 760 to 850 ms, against a target of 700 and a [floor](hls-join-floor.md) of 604. It is about the p80 of the mobile HLS viewers, and rests on 19 joins of a run.

## Where the time goes

`BenchmarkJoin -container synthetic -link mobile` made 800 joins of each model at 182b8b98, with a temporary log of every packet. Mobile HLS viewers are 5% of the audience, so its slowest 2% are about their slowest 40%.
Cells are the means of those, in ms. A phase's figure is its time beyond one round trip. Synthetic segments have no initialization section.

| Phase | Browser | Built-in | Cause | p80 without it |
|---|---|---|---|---|
| Five round trips with their mean jitter | 368 | 366 | | |
| TCP handshake | 37 | 157 | A lost SYN: 250 ms or 1 s | 708; 762 |
| TLS handshake | 59 | 60 | The ClientHello's last packet, in 5% of all joins: 340 to 400 ms | 699; 747 |
| Multivariant playlist | 48 | 46 | One of the viewer's three packets | 699; 759 |
| Media playlists | 28 | 25 | One of four | 714; 769 |
| The segment's request | 25 | 23 | One of two or three | 721; 774 |
| Steering's own time | 1 | 1 | | 734; 803 |
| The segments' bytes at the link's rate | 107 | 125 | | |
| Their copies and repairs | 120 | 150 | The receive window of 80 kB, and late detection | 629; 649 |
| Start | 795 | 953 | | p80: 736; 804 |

In each of the three phases with requests, 1 to 1.6% of all joins waited for a timeout, mostly because a retransmission was lost too.

## Options

Variants ran in one steering process, selected by the viewer's address, on the same links. A cell is the change of the p80 of both models, weighted as in the scenario. To reduce the noise to about 4 ms,
each join's changed phases were paired with the other phases of all joins with a similar round trip. Each run had 1,000 to 2,000 joins of each model and variant, or 300 where marked with an asterisk.

| Change, alone | p80, ms | Verdict |
|---|---|---|
| **No acknowledgement of half a ClientHello** | -5, -17 | Kept. The loss costs 2.2 round trips instead of 5. |
| **Pacing at 10 Mbit/s, and 10 kB fewer copies** | -8, -7 | Kept, with 80 kB per round trip if that is more. It saves 20 ms on links under 5.5 Mbit/s, and costs 10 above 14. |
| **PINGs from 1.3 round trips after a response** | -3, -5 | Kept. Chromium sends nothing after a segment's request, so it has more to gain than its model. |
| A further PING 8 ms after a media playlist | -6, -7 | Rejected. It follows the model's request, but would precede a real player's, and delay it if the answer is lost. |
| Pacing at 8 Mbit/s | -3 | |
| Pacing at 10 Mbit/s with an initial window of 48 | -19, -12 | Rejected. A route's window is also that of the edges, which have no such limit. |
| Copies measured from the segment's end | As from its start | |
| Copies by the link's rate, from the acknowledgements of 12 kB of padding | -8 | Rejected: 22 kB more for each join, and two timers. |
| 27 kB of padding after the playlists, to open the receive window\* | +10, or +25 without copies | Linux opens it only after the segment has begun. |
| 25 kB after the multivariant playlist and 15 kB after the others\* | -14 in the transfer, +18 before it | |
| No TCP timestamps\* | About -4 | See below. Takeovers and SYN cookies need them. |

With the three that were kept, the p80 of 1,635 joins of each model was 750 ms instead of 783, and a join had 162 kB instead of 174.

- **Wrong guess, [made earlier](hls-join-tail.md): withholding the acknowledgement gains nothing.** Traces show the client's probe after two round trips. That trial's join that never started fits a client with a congestion window of one packet,
  which Linux has after two lost SYNs. No socket option repeats an acknowledgement, so after 1.4 round trips steering sends the first byte of its reply, which is always 22. A handshake that failed after that had [a garbled alert](bug-garbled-alert-after-slow-hello.md).
  The first version wrote that byte through the overload listener, which charged the wait to its gate as processor time. All figures but those of the last table are of that version.
- An accepted socket does not inherit `SO_PRIORITY`. In a fifth of the losses the hello overtook the handshake's last packet, and was acknowledged before the accept. `TCP_QUICKACK` on the listener should cover those, but would cost an untuned host 40 ms. It was not tried.
- **RACK finds a loss only when a packet that was sent a quarter of a round trip later has arrived.** At BBR's initial 20 to 30 Mbit/s, that packet is 40 kB further back in a slow link's queue. This is why a slower flight ends sooner.
- When jitter lets a retransmission overtake the flight's last packet, the viewer discards that packet for its older timestamp (PAWS), which costs another repair.
- **Wrong guess: an open receive window halves the repairs.** With it, links under 9 Mbit/s are still busy throughout, and a copy costs what a repair does.

## Result

Real hls.js at 12 Mbit/s, 60 ms and 5% loss, in alternating runs of about 235 joins on 4 cores:

| Version | p50, ms | p80 | p90 | p99 |
|---|---|---|---|---|
| 182b8b98 | 678, 636 | 792, 788 | 954, 914 | 1,234, 1,350 |
| With the three changes | 605, 658 | 696, 760 | 801, 821 | 1,257, 1,122 |

With 8 s of playback on mobile links, in two alternating runs of 320 joins, the browser model's p80 was 735 and 737 ms instead of 749 and 748, and Media3's 791 and 787 instead of 814 and 821.
Their bitrates differed by under 5% in both directions, and they froze for 4 to 30 ms per join instead of 6 to 40.

`broadcast.yaml` alternated on 32 cores with seeds 20101 to 20103. Only the last pair was valid: in the others the virtual CPUs waited 365 to 560 s for the host, and the p99 was 2,127 and 1,896 ms before, and 2,363 and 1,005 after.

| Seed 20103 | Start p99, ms | Stall ratio | Bitrate ratio | Violations | Waiting for the host, s |
|---|---|---|---|---|---|
| Before | 823 | 0.00006 | 0.945 | 0 | 41 |
| After | 783 | 0.00005 | 0.946 | 0 | 0.4 |

A second benchmark **shows no gain**. It compared 182b8b98 with bc910dea, which has other changes too, on seeds 20201 to 20203. The figure differs between seeds by more than the expected 30 ms.
The asterisk marks an invalid run, whose generator was once 527 ms late. The two violations were one mobile viewer's wait of 5.1 s, from just before the edge's pause, which was not traced.

| Version | Start p99, ms | Stall ratio | Bitrate ratio | Violations | Waiting for the host, s |
|---|---|---|---|---|---|
| 182b8b98 | 767, 775, 737 | 0.00012, 0.00008, 0.00004 | 0.952, 0.948, 0.942 | 0, 2, 0 | 169, 149, 3 |
| bc910dea | 744\*, 783, 748 | 0.00011\*, 0.00005, 0.00002 | 0.952\*, 0.952, 0.942 | 0\*, 0, 0 | 205, 98, 77 |

## What stands in the way

The target of 700 ms is missed. The floor counts nothing for losses towards the viewer, but the best of all schedules for each link's rate still took 60 to 105 ms beyond the bytes, against 80 to 130 now.
TCP has no erasure code, so a byte is either sent twice or a round trip late. By our estimate, knowing the rate would give 730 ms. The other rows are the viewer's own packets, of which a join has eleven or twelve.

Only fewer bytes before the first frame would gain more. A short first entry [gained 110 to 160 ms](hls-join.md), but [takes a sequence number](bug-start-pathway-numbering.md) and doubled the stalls.

Steering's CPU time was 4.2 ms for a join at 86 joins/s, against a target of 2.5. Its profile is as flat as [before](hls-join-tail.md#steerings-cpu-time): the handlers have 20%, the handshake 13%, writes with their encryption 12%,
stack growth 5% and the collector 4%. Most of the rest is net/http's HTTP/2 and the scheduler.
