# Making the checker fail on defects that it passed

## The problem

Three deliberate defects each gave a valid run with exit code 0: an edge that stops sending to a quarter of its viewers, a commit
that does not wait for the second copy, and a byte that changes after the client's digest check. One window also had a stall ratio of
1.46, and an interrupted run printed "ok" seven times. In each case the checker had taken something from the system under test.

| Defect | What the checker trusted |
|---|---|
| Starved viewers | The client's own skips and notices, which its timer produces whatever the servers do |
| One copy | The read-back, which succeeds from any one replica |
| Changed byte | A cache that returned the digest of the viewer's check for the same buffer |

## Copies

| Option | Finding |
|---|---|
| Ask each replica for the segment | That is the server's own account, and a replica without the file fetches it from a peer to answer. |
| Kill the acknowledging replica at each acknowledgement | It changes the run, and tests one instant in a hundred. |
| Compare each file's change time with the acknowledgement afterwards | A repeated upload replaces the file, and machines' clocks differ. Not built. |
| **Look at the data directories when the acknowledgement arrives** | One `open` and `cachestat` for each file and replica. `cachestat` also shows pages that were never synced. |

A late look can only excuse, so a busy machine causes no false violation. Each machine reports the copies that its replicas lack, and
the merge counts two of three as a violation.

The first run of `origin-faults.yaml` then had 62 violations "after recovery", and they were the harness's: it copied a disk snapshot
without syncing it, so two restored replicas had dirty pages. A small scenario with two restores gave 30 before the fix and none after.

## Integrity

Parts ruled out hashing: the publisher records no digest for a byte range, and a part of a segment that is later skipped has no
segment to be checked with. Segments are a function of the seed, so the generator regenerates each once, and compares the delivered
bytes with it. Its SHA-256 still has to equal the publisher's record, so a wrong regeneration would also fail. The comparison is 7% of the
generator's CPU time in `kickoff.yaml`.

## Starts and moves

The derived playhead starts only when the viewer holds a quarter of a segment past its start position, whatever start it claims. The
speed is clamped to 0.95 to 1.05. Two roundings of the same boundary between parts would give freezes of nanoseconds, each of which
makes a stalled viewer, so waits under 1 ms are ignored. Play times are absolute, so that cannot accumulate.

A viewer gives a reason for each move. Believing it would let a wrong rebalancing move call itself a failover. The reason can
therefore only select the stricter rules: any move is a rebalancing one unless the checker saw a fault, a refusal, an overdue segment or
loss on the viewer's own link. It cannot see an edge that is short of CPU time, so a move from one is judged strictly too.

The first `matchday.yaml` with rebalancing had one violation: a move 47 ms after an edge was paused, and a lower rendition 1.5 s later, on
an edge of the same region, just when such edges take the paused one's viewers. The rule is about what the move causes, and it allows moves
in the first 3 s after a death, so such a death now ends the review. That run kept no history, so the cause is inferred from the times.

## The stall ratio of 1.46

A skip of 10 s was counted at its instant, in a window that had less watch time left. It is now counted in the watch time that follows it.
A viewer that leaves right after a skip loses the remainder, which is the price of a ratio that cannot exceed 1.

## Results

Each defect was applied to a copy of the tree, and run with 60 viewers in three regions for 22 s.

| Defect | Exit code | Violations |
|---|---|---|
| None | 0 | None |
| Edges send no symbols to a quarter of the subjects | 1 | `silent_stall` 15 |
| A follower acknowledges an entry before it has the files | 1 | `durability` 16 |
| Two replicas delete each file after 3 s | 1 | `durability` 19 |
| Segment files are linked into place without a sync | 1 | `durability` 19 |
| A byte of one segment changes after the client's check | 1 | `integrity` 60 |
| A byte of the first part is wrong only while it is delivered | 1 | `integrity` 18, of 18 viewers |

The last defect first passed, at `media=0.05`. A segment of 5 kB arrives at once, so the defective branch never ran. The row is for full-size segments.

## Stalls in a window that had none

After a publisher's outage of 15 s, the window from 5 s later had a stall ratio of 0.018, although no viewer froze or skipped in it. Viewers who joined during the outage had started on the last saved segment, and then
skipped up to 13 s that were overdue before they came. The report spread those over their next 13 s of smooth playback.

| Option | Verdict |
|---|---|
| Give such a viewer nothing until the stream returns | It would lose the last picture, and `watch` on a stopped channel would wait for ever. |
| Do not count that media | It would loosen the definition. |
| Count it in the seconds in which it was overdue (2b9eabd) | Chosen first, and removed: it was weaker than the metric. [The viewer changed instead](viewer-position.md#after-a-backlog). |
