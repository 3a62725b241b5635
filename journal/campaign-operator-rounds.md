# The operator's steps in the fault campaign

Most bugs of service addresses needed no crash: an operator's documented step, or another program's change of the machine, was enough. The campaign had neither.
The group `operator` adds them, and a full plan with `-service-addresses` includes it. The check `vacancy` bounds the time without a holder to 2 s.

A round strikes at most one edge and one steering node, because the checks excuse viewers under two faulty edges. A wrong reload harms nobody until the next takeover, so two machines stop right after it.
An edge is added by returning a removed one, so no run adds a machine that has never voted. All addresses are IPv4.

## On 293b9ee2

`-source DIRECTORY -service-addresses -rounds operator -seed N`. The seed selects the first round.

| Seed | First round | Result |
|---|---|---|
| 0 | A refused reload, then recreated interfaces | No takeover, two addresses without a holder for the remaining 95 s, and no recovery. A pinned player waited 37 s. |
| 1 | A drain and a flush of the rules | Two holders. |
| 3 | A reverted reload | The edge stayed fenced, and the deployment did not recover in 90 s. |
| 4 | An edge's removal | No holder for 2.2 and 7.0 s. Two pinned players waited 11 s. |

## On this release

Up to three runs shared five cores of a busy machine, without browsers. Except in the first, the recorder was delayed for at most 0.2% of a run, and no violation coincided with a delay.

| Rounds and seed | Faults | Code | Violations |
|---|---|---|---|
| `operator`, 0 | 26 | Before all fixes | [Two holders after a flush](bug-flush-gives-two-holders.md), twice. One vacancy, of the first kind below. Builds on the same cores delayed the recorder for 12% of the run, and caused missed bounds in that period. |
| `operator`, 1 | 121, stopped | With the flush's fix | Five [native viewers waited 5.3 to 9.4 s](bug-native-viewers-wait-for-fenced-edge.md). |
| All, 2 | 237 with regional faults counted per node | The same | Two such viewers, with 5.2 and 5.8 s. Three false skips and one unknown player, as below. |
| `operator`, 3 | 201 | With both fixes | None in 254 changes of a holder, 269 interruptions, 791 failovers and 3,639 sessions. The slowest failover took 3.5 s. One drain failed for lack of room, as below. |
| `operator`, 4 | 200 | The same | None in 254 changes of a holder, 269 interruptions, 635 failovers and 3,746 sessions. The slowest failover took 3.7 s. |
| All, 5 | 236 | The same | Three pinned players waited 5.2 to 5.8 s on edges that had lost CPU time, which the check used to excuse. None other in 4,791 sessions. |

## Violations that were the campaign's own

- **Three voters.** The address of one of two steering nodes has three voters, so it had no holder for 4.7 s while its owner and the voting edge were both down. The manual's table promises no more, but did not say how many machines vote.
  Other weights could survive that, but supervisors with different weights have no common quorum during an upgrade. `vacancy` now excuses a steering node's address while two machines of its region are stopped.
- **A drain without room.** A surge that fits the deployment had put 61 viewers into a region whose other edges have 60 slots, and `spillway drain` rightly failed. The campaign now accepts that only if `status` shows such a count.
  The command stated 16 sessions as cut off, of 10 that the edge had. That was not traced.
- **A gap at a failover.** `failover` took filler in the viewer's rendition for a skipped segment, because another rendition had media. `absence` already judges that claim by rendition, and a test shows that it still finds a false one.
- **An unknown player.** An edge with little CPU time asked its viewers to leave for 18 s, and refused a pinned player whose session had ended. It redirects or admits the players that it knows as pinned, but the campaign's model sent Go's `User-Agent`.
  It now sends that of ffmpeg, and takes the segments of a redirected playlist from the new edge. In 10 faults of the group `cpu`, 160 of its 1,164 segments came that way, and no request was refused. A real player that is both unknown and unable to move would stop too.

## What remains

A full plan with seed 5 and both fixes had three pinned players wait 5.2 to 5.8 s in its first 84 faults, each on an edge under `cpu_overload`. One request exceeded the model's timeout of 3 s, and it repeats after 1 s.
That is the product's known issue of an edge that loses CPU time, which the checks used to excuse.
