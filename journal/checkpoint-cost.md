# What checkpoints, their copies and the supervisor cost a request

## Problem

With service addresses, these three took 69 µs of a request's 280 in 293b9ee2: 21 for [checkpoints](connection-checkpoints.md), 22 for their [copies](finishing-responses.md) and 26 in the supervisor.
The budget was 15 µs, and 8 KiB for each connection in all processes.

## Method

`test/cases/testdata/limits/request_cost.py` puts 1,500 modelled HLS players with separate audio on one edge with two cores. Two other edges hold its copies. It reads each process's CPU clock,
and checks every status and every segment's digest. Segments have 2 to 40 kB, and the machines are network namespaces on one shared virtual machine, whose speed varied by a third.

The first version showed 32 µs and 84 KiB for each viewer in the holders, far above the profile of their copies. They also serve the viewers' steering manifests, as in a real region.
So the script divides by the requests to all edges. The runs below use `--kinds=unsteered`, which requests no manifests.

## Results

Cells are three alternating runs. The later build also has the new request loop, but each change here is in a process or file of its own, which its rows measure. "Before" is 182b8b98, whose checkpoints already went through a mapping, without the two `pwrite` calls.

| Change | Measure | Before | After |
|---|---|---|---|
| The supervisor reads requests from a ring | Its µs per request, with its idle cost | 15.3, 17.6, 17.2 | 6.3, 4.5, 5.6 |
| | Its system calls per request, one run | 3.3 | 0.3 |
| Its replicas' tables have no pointers, and take one access | Their µs, with their idle cost | 6.5, 7.3, 6.9 | 8.0, 6.1, 7.5 |
| | Their KiB per viewer | 5.2, 4.6, 4.6 | 2.2, 2.1, 2.3 |
| A holder parses a copy in place, and reuses its memory | Both holders' µs, net of idle | 2.9, 3.2, 3.6 | 3.2, 2.2, 2.4 |
| | Their KiB per viewer | 12.3, 12.7, 12.3 | 7.0, 7.7, 7.7 |
| A connection's two checkpoints share one page | KiB per viewer | 16.0 | 8.0 |

The supervisors' figures after the change include a ticker that was removed afterwards, so the second change shows no gain in time. Raw system calls and a pooled frame in the sender showed none in a profile.

**The supervisor** captures each request's last packet, so that a successor can probe the connection with sequence numbers that a NAT accepts. It woke up for each packet, although the records then waited 20 ms for their datagram.
With `TPACKET_V3` the kernel collects them for that time. Setting up the ring takes an RCU grace period, so it runs beside a takeover and not before it.

**The page.** Checkpoints have 1.0 to 1.2 kB with a compressed playlist. Longer ones move the connection to the former copies of 4 KiB.
A slot now frees its copies in other areas. After a downgrade, 293b9ee2 would otherwise take an old one for the newest, and could answer a request again whose response a holder already has.

## Rejected

| Option | Result |
|---|---|
| Read a request straight into the checkpoint's page. The kernel copies and counts bytes in one step, so the next process finds them. | Built, and it passed the crash test with 30,470 crashes. It saves a save and the second `recvfrom`. Meanwhile the request loop left a request in the socket until its response's checkpoint, which also saves the save. The remaining call takes 0.6 to 0.8 µs, and room for a request would take the second page again. |
| Copies of variable length that overlap in one page | On paper: a client's bytes could lie where the loader looks for a header, and the checksum is no secret. |
| Record a request only if its sequence numbers have moved far | On paper: it gains only with small segments, and a lost datagram would no longer be made up for by the next request. |
| Send a copy up to 5 ms after its response begins | On paper: a machine's death would cut the segments of 0.25% of its viewers, which stops VLC and mpv. |
| Hold responses for 10 ms, so that 14 copies share a write | Estimated at 4 to 5 µs less for each request, and 5 ms more for each segment. With 2 ms, the timers [cost more than it gained](finishing-responses.md#the-cost). |

## What stands in the way

From one profile of the default mix, scaled to the processes' clocks:

| Part | µs per request |
|---|---|
| The write of a copy, for each response of several packets | 5.0 |
| The copy's encoding, and the priority that withholds a FIN | 1.3 |
| The holders' reads | 1.2 |
| Encoding the session | 2.4 |
| The checkpoint, and removing the request from the socket | 2.1 |
| The supervisor and its replicas, net of idle | 5.0 |
| Sum | 17 |

A copy must leave the machine before its response does, so it takes a write of its own, of about 20 µs on cold caches. Half of that is the emulated switch and the holder's TCP, which run inside the call.
On an edge between real machines the write still took 4.4% of the time. Only a delay of the response would let copies share it.
The three supervisors also use 0.02 cores while idle, for leases and for checks of the kernel, which is 6 µs per request at this load and less on a full edge.

A connection has 4 KiB in its page, 3.7 in the two holders and 1.3 in the supervisors, which is 9 KiB.
