# A restart counted recent players as new joins

A model that tested the operator's commands restarted an edge 12 s after its HLS players had joined. The start time's p99 read 19 to 24 s, and the dashboard said that viewers were frozen.

- **Cause.** An edge takes a young ticket for a join. The new process therefore measured a second start from the ticket's time, and the account of the old process's viewers missed their arrival.
- **Fix.** A ticket from before the process's start is a move, and so is a session that returns after a pause. A viewer that joins during the restart itself then has no start time.
- **Tests.** `TestPlayerOfThePreviousProcessIsNoJoin` and `restart_raises_false_frozen_alarm`.

## After a handover

A model that tested this fix found the same figure after `spillway drain` and `--cancel`: 12 returning players counted as joins with a start of over 24 s.
The handover empties the table of sessions, so the edge no longer knew them. A ticket from before the last handover is now a move, like one from before the process.
Keeping the closed sessions instead was rejected, because one can still have a request on a fenced connection.
`TestPlayerThatReturnsAfterAHandoverIsNoJoin` fails without the change.
