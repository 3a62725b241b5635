# Checking the promises online, for every viewer

## The problem

Six million viewers deliver three million segments a second. A recorded history of that would be about 1 GB a second, so
the promises have to be judged as the run goes, on many machines, and still be checkable from a file for debugging.

## Decisions

**One stream of events, two uses.** The generator turns the client's events into `history.Event`. A `history.ViewerState`
derives the playhead, the failovers and the edge loads from them, and the checker and the report both read its steps.
`spillway check` feeds the same code from a file, and every checker test goes through that file.

**The playhead is derived, not reported.** The client says how long it stalled, and using that would have been one line.
But then a client bug could hide its own stall or lag. The session plays the delivered segments at normal speed instead.
It takes from the client only what is the client's choice: the start offset, jumps, and a deliberate wait, which counts
as frozen.

**Live lag needs no sampling.** Lag rises only when a segment is saved, and falls while the viewer plays, so the time above the limit
can be computed exactly between two saves. The first version looked once, 500 ms after each save, and missed an excess that two close saves
prolonged. The viewer's and the edge's simulations each had their own copy, one with steps of 10 ms. All three now use one meter.

**Integrity is judged at the end.** A viewer can receive a segment before the publisher's record of it reaches the
checker. Each thread counts deliveries by (channel, sequence number, rendition, digest), which grows with segments and not
with viewers, and compares them with the uploads once.

**Edge loads are changes in a shared series, written after the fact.** A sampling thread would see each generator
thread at a different emulated time. Adding +1 and -1 at the event's own tick has no such error, sums across machines,
and lets a viewer be removed from its old edge as of the last time that it certainly was there.

## Where the definitions needed a decision

| Question | Options | Choice |
|---|---|---|
| Is a segment that was in flight from the dead edge the "next complete segment"? | Literally yes, which gives failovers of a few milliseconds | No |
| Did a viewer of another edge move "because of" a death? | Any move within 5 s; the excess over the earlier rate of moves; the viewer's own link | At 8% loss some viewers move at any time, and a rate gives no viewer to debug. The generator knows whether the link had just dropped two packets in a row. Any other move counts. |
| Did the cluster have room? | Believe a refusal; compute it | A refusal excuses only if the audience is above 90% of the working edges' slots. Otherwise a system could refuse its way out of the promise. |
| Could the viewer reach a server? | Believe its "unreachable" event; use the injected faults | The faults |

## Mistakes

- A refused viewer keeps naming its failed edge until another admits it. Counting it there would have shown a restarted
  edge above `max_viewers`. A refusal now ends its stay.
- The history first embedded the scenario's fault type, whose fields parse only from YAML text. Every history with a
  fault was written without error and could not be read. Tests through the file found it; tests on structs would not have.
- Four exemptions were wider than their definitions, so that some checks could not fail. [The review](maintainer-review.md#checks-that-could-not-fail) lists them.

## What it does not see

- An edge above `max_viewers` for less than 250 ms.
- The live lag between a viewer's last event and its move to another edge.
- Who wrote a notice that the stream is late. Such notices satisfy the 5 s rule of `silent_stall`, but not [the 10 s rule](checker-defects.md).
