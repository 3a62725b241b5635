# Where the time goes

## The questions

One machine of 32 cores saturates at about 5,000 viewers of `cup-final-broadcast.yaml`, so these need several machines.

1. In a quarter of a region with the cup final's 2,700 viewers for each edge, 65% of them on HLS: which role takes the machines' time, and who are the slowest joins?
2. At full size, with 2,643 nodes and 6.5 million viewers: does anything saturate that a region does not show? A pilot with an eighth of the audience gives the number of machines, and the share of HLS viewers that they carry.
3. What does a [cheaper request](request-cost.md) change in both?

**The answers.** With the real share of HLS, the edges' time for requests ran out first, and a quarter of a region now carries its audience.
At full size, the machines that we had decide the result: steering, the shields and the origin have room, and the last viewers are those of machines whose hosts withheld their time. **No run here is valid**, because some generator was late in each.

## Method

The machines are KVM guests with 8 AMD EPYC cores on shared hosts, whose speeds differ by up to a factor of 2. Their packets cross a tunnel in user space with one thread.
Every 5 s, we read each machine's `/proc/stat` and `/proc/pressure`, and each process's CPU time. "Computing" is user time, and "sending" is system time with interrupts, which is almost all networking.
The tunnel's row includes all processes that are not Spillway's, nearly all of which is system time of kernel threads. A process's time includes what the host withheld while it ran, so the rows of cores can exceed the shares.

A machine has finished the kickoff when the last viewer that joined on it in that window plays. Small segments hide the cost of bytes, which [the whole core](whole-core.md#after-the-request-loop) has for one edge at full bitrates.

## A quarter of a region

    spillway bench scenarios/one-region-broadcast.yaml --scale viewers=0.25,nodes=0.25,media=0.02 --seed N --service-addresses --hosts ... --viewer-machines 16 --node-program VERSION

15 edges share 7 machines with the other nodes. 2,000 viewers become 40,000 from 10 to 100 s, and 26,000 of them are on real TCP and TLS. The busiest edge is killed at 40 s.
The versions alternated on the same machines, with the same generator. Cells are seeds 21011, 21012 and 21013, or their range.

| | 293b9ee2 | f9dcb999 | Limit |
|---|---|---|---|
| **Start p99 in the kickoff, ms** | 36,407; 24,404; 23,921 | **1,477; 1,632; 1,336** | 400 |
| Start p50: HLS; native | 525 to 752; 56 to 64 | 294 to 345; 52 to 58 | |
| Start p99: HLS; native | 26,043 to 40,438; 219 to 275 | 1,499 to 3,003; 205 to 279 | |
| Players that stopped for good | 8,815; 6,927; 8,746 | 0; 0; 0 | |
| Stall ratio | 0.13; 0.11; 0.14 | 0.0002; 0.0013; 0.0002 | |
| Violations | 40,527; 33,444; 32,509 | 1,768; 3,067; 1,047 | |
| Failover p99 of HLS viewers, ms | 3,142; 2,471; 2,572 | **5,128; 13,260; 6,170** | |
| Nodes ready after: half, 90% and the last of the machines, s | 1.8 to 1.9, then 2.0 to 2.1 for both | 1.6 to 1.8, then 2.1 to 2.2 for both | |
| Kickoff finished at: half, 90%, the last, s | Never, for at least half | 101.0 to 101.7, 101.6 to 101.9, and 103.1 or never | 100.4 |
| Servers in the kickoff: computing, sending, on disk | 21 to 22%, 37%, 0% | 15%, 34 to 36%, 0% | |
| Idle, withheld by the host | 25 to 30%, 12 to 17% | 30 to 35%, 14 to 22% | |
| Share of the time in which a task waited for a core | 45 to 49% | 40 to 43% | |
| Cores at the peak: edges | 14.5 to 16.4, with a fifth of the viewers stopped | 10.3 to 10.9 | 1.7 |
| Their supervisors | 1.0 to 1.4 | 0.5 | |
| Steering (in the kickoff); origin; shield | 1.6 to 1.8; 0.2; 0.04 | 1.5; 0.2; 0.03 | |
| The benchmark's relay; the tunnel, on the servers | 8.6 to 9.7; 11.7 to 13.0 | 10.3 to 10.8; 12.5 to 13.4 | |
| Edges' memory, GiB | 4.9 to 5.4 | 3.4 to 3.7 | |

- **The limit of the start** is five round trips of the slowest 1% of joins, without loss or transfer. That is the p80 of the mobile HLS viewers: 70 ms, and 10 of jitter.
- **The limit of the cores** is 57,000 requests a second at the 29 µs that nginx takes for a fixed playlist on an idle machine. The edges' figure also has 14,000 native viewers, the segments, and the emulated switch inside each write.
- **What they waited for.** Every viewer wants a segment at the same moment, so tasks queue for cores while a third of the time is idle. The relay and the tunnel take twice as much of the servers as the product.
- **Why the last were last.** In 293b9ee2 the edges collapse. Afterwards, two runs have one join each that never finished, which began within 6 s of the kill. The first examples of `failover` are bursts of viewers that left one edge within a moment, as a pause of its machine would cause. We did not trace these.
- **The failover is slower than in 293b9ee2.** A machine has two or three edges here, so one successor can get all 850 HLS viewers of the dead edge. We suspect that the old edges moved most of them to other machines [by mistake](bug-viewers-leave-an-address-that-is-taken-over.md), and so spread their handshakes. On fewer machines, 182b8b98 had 5.5 s.

### On fewer machines

The first runs had 5 machines for the nodes and 8 for the viewers, and one run each with seed 21001. All three saturated the servers.

| | 293b9ee2 | 182b8b98 | 4f74af8d, on slower processors |
|---|---|---|---|
| Viewers at the peak; refused at least once; stopped for good | 39,975; 2,288; 8,997 | 29,889; 19,206; 1,742 | 37,569; 17,434; 949 |
| Stall ratio | 0.15 | 0.036 | 0.048 |
| Cores at the peak: edges; relay and tunnel | 13.5; 15.1 | 12.4; 14.4 | 13.1; 17.9 |

So **an edge that shares saturated cores still harms the viewers that it has**. In the last run the generators also ran out of file descriptors.
Over half of the relay's time is the kernel's forwarding of each packet to its edge, so we did not batch its writes.

## Full size

    spillway bench cup-final-broadcast.yaml --scale media=0.004 --seed 21004 --set edge.wake_interval=8ms --timer-slack 1ms --service-addresses --hosts ...

All 2,643 nodes ran on 215 machines, beside their viewers. We left out the 25 of 240 machines that had lost the most time in a trial of 12 s. Segments have 0.4% of their size.
With `hls_share` at 0.6%, and 0.2% on mobile links, **32,647 of the viewers were on real TCP and TLS**. The others were native, and ran on the machine of their first edge.
Two pilots of 800,000 viewers, on 28 and 24 machines of 6 cores, had saturated with 1% and 0.5% on HLS.

The first run had all 6 minutes. The second had other machines, and only the first 160 s, because the later windows had measured the tunnel.

| | 182b8b98 | 74c48d6f | Limit |
|---|---|---|---|
| Viewers at the peak | 6,435,496 | 5,942,949 | |
| **Start in the kickoff, p50 and p99, ms** | 45, **1,529** | 54, **33,776** | 88 at p99 |
| The same for HLS | 267, 2,773 | 313, 14,876 | |
| A machine's own start p99: best, half, 90%, last | 150, 323, 798, never | 343, 827, never, never | |
| Nodes ready after: half, 90% and the last of the machines, s | 2.8, 3.7, 4.6 | 2.3, 3.0, 5.1 | |
| Kickoff finished at: half, 90%, the last, s | 105.5, 118.0, never | 109.0, never, never | 105.1 |
| The return from halftime, which ends at 235 s | 242.1, never, never | | |
| The penalty, which ends at 330 s | 352.4, never, never | | |
| Machines in the kickoff: computing, sending, on disk | 16%, 21%, 0% | 17%, 22%, 0% | |
| Idle, withheld by the host | 47%, 15% | 41%, 20% | |
| Share of the time in which a task waited for a core | 30% | 35% | |
| Machines that lost over 35% of their time from 50 to 105 s | 11 | 36 | |
| Cores in the kickoff: edges, supervisors, steering | 176, 52, 40 | 189, 58, 42 | |
| Shields, origin | 4.5, 0.5 | 5.3, 0.5 | |
| Generators; the tunnel | 320; 196 | 319; 203 | |
| Stall ratio in the kickoff; in the whole run | 0.004; 0.047 | 0.024; 0.080 | |
| Violations of `silent_stall`, `live_lag`, `failover`, in millions | 1.52, 1.06, 0.28 | 1.23, 1.02, 0.18 | |

The limit is one round trip of the slowest 1% of links, with its mean jitter and no loss. The best region's p99 in the first run was 110 ms.
Neither run violated `durability`, `order` or `capacity`. The first also showed [two faults of the benchmark](bug-benchmark-misreports-a-congested-machine.md), and lacks two machines' results. The second had no violation of `integrity`.

**Why the last were last: a slower machine, and then a full tunnel.** In the first kickoff, five machines had 93% of the stalls. The worst tenth had lost 30% of their time to their hosts, and the others 13%. They also had more edges, 14 against 11.
Viewers then left such a machine's edges for others, and all their packets crossed its tunnel. That stayed at 0.9 to 1.0 of its one core, and the stalls lasted to the end, also where the host had long returned the time.
In production a viewer does not share its edge's machine. But viewers behind any full link [keep it full](cup-final-between-machines.md#the-large-runs) in the same way.

**The second run is worse, and we attribute that to its hosts without proof.** From 15 to 50 s, both runs lost 18% of their time, and a machine's edges took 0.55 and 0.54 cores, and its supervisors 0.24.
From 50 to 105 s, the first lost 13% and the second 21%. Half of its machines that lost over 35% stalled, and 5 of the 69 that lost under 10%.
With 0.5% on HLS, a cheaper request could not have shown here.

## What stands in the way

- **The tail, not the mean.** The median join is at its link's floor, and the p99 is that of the slowest machines. An edge that loses time should lose its viewers early, and its successor must take them within 5 s.
- **The test bed.** The benchmark and the tunnel take twice the product's cores. A valid run at full size needs hosts that keep their time, or a generator that follows a viewer's second move too.
- **Idle cost.** At 300,000 viewers an edge took about 20 ms/s and the supervisors 17 for each edge, which matters only with many on one machine.
