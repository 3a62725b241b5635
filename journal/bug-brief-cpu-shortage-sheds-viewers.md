# A loss of most CPU time for 2 s shed viewers

## How it showed

The model that repaired [the collapse at the CPU limit](bug-edge-collapses-at-cpu-limit.md) found it in the estimator's simulation. An edge that was 60% busy got a fifth of its core
for 2 s, and sent away viewers that it could serve afterwards. Without room elsewhere they stop.

## Cause

An edge sheds once its viewers have missed 1 s of media. With a third of the CPU time that they need, that takes 1.4 s. The number that it keeps follows from the cores that it has
just had. A complete pause of the process was exempt, but a nearly complete one was not.

## Fix

While a saturated edge gets under 60% of the CPU time that it used before, the missed media and the queue of requests do not count for 2.4 s. If the shortage outlasts that, the missed
media counts at once, so a lasting one sheds after 2.6 s instead of 1.1 to 2.2 s. Other time restores the allowance at an eighth of its length, so a series of shortages is a lasting one.
The edge still offers no slot from the first half second on.

Ignoring the samples of a brief shortage altogether would be simpler, but steering would keep sending joins to a slow edge for 2.4 s. We did not build that.

## Tests

`TestBriefDeepProcessorShortageShedsNobody` has six depths. `TestLastingOrRepeatedDeepProcessorShortageSheds` holds the other side.

A real edge on one core, 51% busy with 3,000 modelled HLS players, lost 85% of it for 2 s. It shed nobody and no player stopped, but 338 waited over 5 s for a segment, in one run.
The players dialled up to 4,000 connections a second during the next 10 s.
