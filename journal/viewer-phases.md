# The viewer's phases, and which special cases remain

## Problem

The viewer's state was implied by three pointers, a counter, a flag and a time, and each failed test had added a condition. It addressed peers by UDP address, which a browser does
not have. Its tests ran against a scripted edge that paced perfectly and had no allowance. The sender had its own estimate of the live point, and `hasPlayed` switched behaviour in six files.

## What a model replaced

| Before | Now |
|---|---|
| `join`, `pending`, `isHeld`, `retryTime` and `isRunning`, tested in combinations | Six phases, and one function that changes them |
| Transfers inside the connection, with their own state, and a `ready` segment beside them | A receiver keyed by segment. A transfer's state is derived from it, so a change of edge loses nothing. |
| A symbol could begin a transfer and select an edge. One with a high transfer ID froze the viewer. | Only a sealed Announcement changes the receiver. Earlier symbols wait in a bounded queue. |
| `firstSlot`, for an Announcement that overtakes the first | Deleted. The first Announcement precedes its symbols. |
| The round-trip time was the lifetime minimum of join durations, capped at 700 ms. After a rise from 10 to 700 ms, no edge could answer in time. | Each reply echoes its request's send time, and the latest sample counts. |
| The queueing delay of a status was guessed from the symbols before it, and was 630 ms short on a 20 kbit/s link. | A status carries its send time. |
| The edge and the viewer each corrected for late saves. | The origin computes [the due time](due-time.md). |
| `hasStarted` and `hasPlayed` in the sender | Three session phases |
| Three buffer reserves | [One slack](parts.md#one-deadline) |

## What had to stay

- **The repeated push of an early save.** A due time cannot foresee an encoder that runs ahead, and no feedback confirms a status.
- **Holding skips after a failover.** The promise to resume at the next segment and the lag limit conflict for up to a segment duration. The hold was also renewed whenever a lossy edge answered again,
  which could postpone a jump without end. It now follows only a change of edge. We infer that this caused the rare lag violations on very bad links, but did not reproduce those runs.
- **Polling the live point** around irregular saves.

## Size

Neither side became smaller, because the same change added parts, media from steering, tracks, token refresh, rebalancing, overload control and a response to active queue management.
The table counts every constant that is not an enumeration, and the named fields of the state types, at the end of that work.

| | Constants, 088b3df | Now | State fields, 088b3df | Now |
|---|---|---|---|---|
| Sender: `delivery`, `congestion`, `admission`; fields of `session`, `transfer` and `Controller` | 149 | 195 | 87 | 79, and 47 in the controller's stages |
| Viewer; fields of all types but the configuration, events and scratch space | 34 | 59 | 91 | 151 |

## What the real edge showed

Replacing the scripted edge by the production engine failed 13 of the viewer's tests. Most had assumed perfect pacing or sessions that never expire, and now use 100 kB segments on links five times as fast.
Three were faults of the product:

| Symptom | Cause | Change |
|---|---|---|
| After a 20 s outage and a backlog, 25 s of stall | The viewer received each segment of the backlog, jumped over it, and had no allowance left to refill its buffer. | The edge holds back a segment that is too late to play for a quarter of its duration. |
| At 8% loss, stalls and skips on an idle 5 Mbit/s link | The planned wire rate ignored the repair of four blocks. | [It counts them](parts.md#where-the-repair-goes). |
| 3.4 s of stall when an ended channel started again | The viewer took the restart for one late save. | It trusts the due time. |

Doubling every wait of the attach handshake after an unanswered ticket was a wrong guess: the third candidate was then asked 2.7 s late. Only the wait after the last candidate doubles.
