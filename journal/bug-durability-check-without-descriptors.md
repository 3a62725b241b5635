# Violations of durability in a generator without file descriptors

## Problem

An invalid run of `cup-final-broadcast.yaml --scale viewers=0.002,nodes=0.1,media=0.02` reported 34 segments with "fewer than 2 synced copies when it was acknowledged".
Either the origin had acknowledged too early, or the check could not look: `HasSyncedCopy` took any error of `os.Open` for a missing copy.

## Evidence

The check now returns that error. Both versions ran with the same origin and limit.

| Run | Before | After |
|---|---|---|
| That scenario's first 135 s, with 20,000 descriptors | 11 violations | None; `too many open files` |
| `broadcast.yaml --scale viewers=0.4,media=0.02`, with 700 | 14 violations, in a run that counted as valid | None; `too many open files` |

So the shortage alone produces the symptom, and no segment whose files could be opened had too few copies.

## Decision

Only `ENOENT` means a missing copy. Any other error makes the run invalid, and says that durability is unchecked.
The second run also showed that the players' failed connections counted against the servers. `EMFILE` in a player's dial now makes the run invalid too.

Reserving a descriptor for the check was rejected: a player can take it between the close and the open, and the run's other figures would still be wrong.
