# Repeating a join before its answer is due

## Problem

A join is two request and reply exchanges. On a link with 7.5% loss each way, 27% of joins lose one of those four datagrams.
A fifth of viewers have lossy links, so the cost of one loss is the audience's p99.

## Options

`go test -run xxx -bench Retransmission -benchtime 1x ./internal/viewer` simulates 20,000 joins on the mobile links of
`kickoff.yaml`, against scripted servers. The figures are the time until an edge's first sealed answer, minus two round trips
with jitter. The mobile p95 is roughly the whole audience's p99.

| Copies after the first, at ms | p95 | p99 | p99.9 | Requests per join |
|---|---|---|---|---|
| 110, 330, 770: wait for the longest round trip, then double | 170 | 332 | 762 | 2.2 |
| 50, 100, 200, 300 | 58 | 108 | 200 | 3.8 |
| **25, 50, 100, 175** | 33 | 63 | 109 | 5.7 |
| 10, 25, 50, 100 | 17 | 39 | 105 | 8.5 |

## Decision

25 ms. Each halving of the first interval costs half as many requests again, and halves a gain that is already small beside the
first transfer. At 25 ms a fibre viewer (5 to 20 ms) sends no copy at all; at 10 ms most would, and they are 45% of the audience.
The shorter schedule does nothing for p99.9, where a burst of loss covers several copies.

Copies go to the same node for the first 100 ms, because a node recognizes a repeat, while a second node would count a second
placement. A second edge is asked later still, after 1.25 round trips and 120 ms: two edges that both admit send two first segments
down one slow link, and the hedge then lengthens the join that it was meant to shorten.

## What went wrong

- The round-trip estimate was capped at 400 ms, because it includes the wait for a dead steering node. On a 600 ms satellite link
  that put the hedge only 20 ms behind the answer, and the client reported the servers as unreachable after 1 s of a healthy
  1.2 s join. The cap is now 700 ms, and a ticket extends that deadline.
- A viewer excluded its silent edge from every later join. With one edge, a restart of that edge locked the viewer out for good.
  A refusal now clears the exclusions.
