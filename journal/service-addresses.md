# Service addresses

## Problem

A playlist's URL names one machine. When that died, Chromium's own player, VLC, mpv, ffmpeg, GStreamer and Media3 without Content Steering stopped for good,
and the others waited for their timeouts. No playlist can help a player that never asks another host, so the failover has to happen below HTTP.

## The listener

A closed port alone stops several players, although the next process listens 200 ms later.

| Option | Result |
|---|---|
| The supervisor opens the listener | Rejected. After a downgrade, the earlier executable could not bind its port. |
| The node opens it and leaves a copy with the supervisor | Chosen. The next process sends it back. |

A restart that a hung file system blocked at first queued viewers for ever. Closing the supervisor's copy does not suffice once the hung process has inherited it,
so the supervisor keeps its copy and calls `shutdown` 3 s after the exit. A process that recovers listens again. The cost is one failed start after a downgrade.

A hang was first defined as no heartbeat and under 1% of a core. A starved process meets that too, so the watchdog now looks for a thread that runs or waits for a core.
Killing a stopped process broke the tests that use SIGSTOP for a dead machine, so without a service address that is not the default.

## Who votes

| Option | Result |
|---|---|
| The region's steering nodes | Rejected. Their outage needs a second rule, and their work grows with the fleet. |
| A plain majority of peers | Rejected. Of 13 voters, 7 dead ones fence a healthy edge, which is worse than having no service addresses. |
| A weighted majority, in which the owner needs a third of the others | Chosen. 9 must die, and a takeover still survives 3 further deaths. |

A machine has one vote however many nodes it runs. A region with fewer than five edge machines adds its steering machines as witnesses, but never more than the owner can do without.
At 10 renewals per second, a supervisor with 12 successors used 0.066 cores, mostly for wake-ups and system calls. An undisturbed owner now renews 4 times per second,
which is 96 datagrams for each address, with 60 edges as with 180. The longest pause that fences nobody fell from 650 to 500 ms.

The lease is 750 ms and the promise 850 ms, so that the first retransmission of a lost SYN, after 1 s, finds the successor.
A claimant first probes without getting promises. Otherwise a machine that can only send would keep its voters promised for ever.
A successor that was itself paused or cut off waits 400 ms, so that a fault of the whole link moves no address.

### What the simulation found

`go test ./internal/operations/takeover/lease -seeds N` mixes pauses, restarts without memory, one-way partitions, up to 20% loss, duplicates that are 3 s late, clock errors of 3% and changes of the group.
The first version passed 30 seeds, and gave two holders in 11 of the first 1,051, all with a change of the group. A late renewal taught a voter the former group again, and an owner
inherited a former group from its successor. The joint step now lasts 5 s, and an owner never goes back. 3,000 seeds with 35,822 acquisitions then passed. The checker finds each of five deliberately broken rules.

The random faults last at most 4 s, and so missed that an owner returned to its configured group after a minute without a holder. Two voters added during a partition
then gave two holders after 62 s. The owner now keeps its group. The cost is that voters that never return must be removed with a restart instead of a reload.

### Durable membership

Three bugs remained, all because the group lived in one owner's memory. An owner that restarted with another group during a partition counted another quorum.
An address that moved to another node got a second lease. A restarted voter refused every successor until it heard a renewal, which never came if the holder needed its vote.

| Option | Result |
|---|---|
| Require every voter at a start | Rejected. It fences a region that starts with one dead machine, and does not cover a group that has shrunk. |
| Key leases by address, and change nothing else | Rejected. In a large region two owners' groups are disjoint, and in one group each owner needs only a third. |
| A saved version number | Rejected on paper. Two owners can each propose the same number, and the uncommitted one can later win. |
| Logless Raft reconfiguration, with a saved term and version | Chosen. It also replaces the 5 s wait, which assumed a bound on message delay. |

The disk is written only when the configuration changes, so a hung disk blocks no takeover. Voters that are gone for good cannot be told from a partition: removing too many now needs the state deleted.
An owner without state first asks the whole region five times. That fails only if every machine that knows the address is unreachable; the ring is ordered by address, so those are normally its own voters.

The simulation now restarts owners, loses unsaved writes, and reassigns the address while the former owner keeps an old configuration. Its first 3,000 seeds had no two holders, but 21 ended with the wrong one:
a former owner outside the group never heard the new owner's request. Replies now name the holder.
10,000 seeds with 125,613 acquisitions then had no two holders. In 4, the new owner did not yet hold the address 18 s after the last fault; in the one that was traced, a former owner had taken a turn first.
It had an owner's priority at a release. With a successor's delay instead, all 10,000 seeds, with 126,463 acquisitions, end with the new owner.
The checker finds each of seven broken rules.
150 seeds also showed an older fault: after an outage of the whole link, a successor beat the owner in 7. A successor now waits one further probe, which adds 50 ms to a takeover.

## Fencing

An nftables set element with a timeout ends the lease, so a paused supervisor is fenced too. The timeout is relative, and a pause before the system call would extend it.
Each renewal therefore adds a new element, reads the clock, and only then points the rule at it. `meta time` would be absolute, but follows steps of the wall clock.

## Spreading the viewers

| Option | Result |
|---|---|
| One successor takes all | Doubles its load. It remains for routed networks. |
| Several addresses per edge | A load of 90% needs 9 each. |
| A proxy or redirects on the holder | A proxy uses the holder's uplink, and Chromium's player fails at a redirected segment. |
| The holder forwards by a hash of the source address, and successors reply directly | Chosen. |

The nftables library has no `fwd` expression, so a rule sets the Ethernet addresses, sends a copy and drops the original. The supervisor accepts the adopted connections and passes them to the node.
That is also the way by which a repaired socket could reach it.

A hash can overfill one successor, above all with a carrier's NAT, so one that is nearly full redirects. When two of five edges died and left 162 viewers for 180 slots,
one run without the redirect and one with it each had 4 violations of `failover`, and 87 and 100 refusals. The likely cause is that departed HLS viewers keep their slots for several seconds.
At a low bitrate, one run with sessions of 20 s refused 70 viewers, and one in which nobody left refused none and had no violation.

## The return

The owner records each SYN in a set, and forwards all other connections as before. A successor returns a viewer by answering with `Connection: close`.

| Which viewers return | Result |
|---|---|
| All at once | 2,500 viewers overloaded an owner with two threads: 804 and 2,624 requests failed in two runs. |
| All within 15 s | 1, 4 and 3 rebalancing moves lowered a rendition in three runs of `broadcast.yaml`, mostly just after the return. These moves gained nothing. |
| Those of an overloaded successor, and those that open a connection | Chosen. The owner's SYN-ACK tells the successor, so that no viewer stays divided between two edges. |

Keeping every connection of an IP address on its successor would need no such signal, but a carrier's NAT would then never return.

The former holder at first reset 30 to 59 of 60 connections, in the milliseconds between its release and the owner's announcement. Go's HTTP client hid that by retrying.
A successor now drops the packets of others' buckets.

## A drain

A draining edge at first kept its address, and moved its viewers by Content Steering. The fault campaign found 7 players that kept their URLs and were refused for up to 7.5 s,
and three scripts showed that video.js and hls.js met their bugs of a pathway change. The edge now serves them until it releases the address.
While a takeover reset responses, it also redirected the players that it could. That became harmful: libavformat keeps asking the first host, then with a new connection
for each reload, and the handover reset one of those in 1 of 4 trials, which stopped mpv. Nobody is redirected now.

## Resets

A waiting client sends nothing, so nothing resets it. A probe with two old bytes makes it state its sequence numbers, and the successor's kernel answers that with a valid reset.
A NAT drops a probe with arbitrary numbers, so each supervisor copies those of every request to three others.

The kernel of a paused machine accepts connections that its supervisor never sees. An nftables rule therefore also copies each SYN-ACK to those three.

## Content Steering

The edge that serves a player's manifest finds a silent edge after 750 ms, just before the takeover. It now probes the service address, and moves the viewers only after 2 s without an answer.
That would delay the failover from a lost region, so it does not wait if three other edges of that region are silent too.

## The benchmark

After a takeover, several edges send from one address. Each namespace has its own TTL, by which the generator charges the right uplink. Reading it from every packet
reported 15 moves from healthy edges in one run, because the probes come from edges that do not serve the viewer. Only the SYN-ACK counts now.
The generator records a return as a rebalancing move, so the checker forbids it a stall, a skip and a lower rendition.

## Probes that froze working connections

On links with up to 7.5% loss, about one viewer in 40 waited 8 to 10 s after a takeover, on a connection that the successor itself had accepted. A lost reset was the wrong guess.
A packet trace showed the client repeating only the second of two packets: a probe had acknowledged the first, which the server had never received.
The probe's acknowledgment came from the captured request, and the capture sees a packet that arrives after a lost one too.
A probe now acknowledges 32 KiB less, and its bytes end before the client's position. The list of connections to probe is also fixed 130 ms after the takeover.

## The takeover of 2,500 viewers

It measured 2.7 to 4.7 s. A trace of each request showed most of that in the test's own dials, which held a new thread each until they connected.
With only the socket's creation on such a thread, six cores gave 1.5, 2.1 and 2.1 s instead of 4.3, 2.7 and 2.7 s. Saturated cores gave 1.3 and 6.2 s, the latter with 2,812 failed attempts.

## Refusals beside edges with room

A full successor gave its redirect up if the first edge that it chose had no room. Steering still names a dead edge, which counts as working but full once its address is taken over.
Under the race detector, 2 of 12 runs of `TestServiceAddressKeepsViewersBeyondTheRoomOfTheirSuccessor` refused a viewer, and 13 searches failed. The search now goes on to the next edge, and none failed in 24 runs.
