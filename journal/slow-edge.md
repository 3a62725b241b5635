# An edge that is slow, but never silent

[One rule](who-moves.md) has since replaced this detector.

Two faults broke or nearly broke the 5 s of `progress` while other edges had room: 20% loss on an edge's link for viewers on the tunnel, and another process on an edge's core.

## Viewers on the tunnel

Their own TCP connection crosses the lossy link until the edge leaves. With half of the audience on the tunnel (seeds 1 to 4, 32 faults), 42 of their 928 waits exceeded 3 s, and the longest was 4.9 s.
Retransmission timeouts of 50 ms to 1 s on the edge's viewer connections gave 31 of 1,038, but one wait of 6.5 s, so we left them out.

Nothing bounded that tail. A viewer failed over only after 1.8 s of unbroken silence, and TCP delivers a little between its timeouts. It now polls once a segment is overdue, adds up how long
the statuses were blocked, and attaches to another edge while it keeps the first. The viewer's simulation, with a stream that delays 100 kB by about 2 s, in 600 seeds:

| The viewer moves | Longest wait: median | Maximum | Over 5 s | Verdict |
|---|---|---|---|---|
| Only after silence | 4.2 s | 18.3 s | 213 | |
| If a poll is unanswered for 400 ms | 3.7 s | 4.8 s | 0 | A status that has itself waited ends the measurement. |
| The same, or if a status has waited that long | 3.5 s | 4.3 s | 0 | Rejected. On a saturated machine one viewer left a healthy edge, which is a `bystander` violation. |
| If either takes 800 ms | 3.7 s | 5.04 s | 2 | The edge stops sending without feedback, so no single delay grows. |
| **If they add up to 850 ms** | 3.6 s | 4.6 s | 0 | Chosen. A single pause that moves this viewer would move one on UDP too. |

In the campaign, with three quarters of the audience on the tunnel and 32 such faults, the longest of 1,201 waits was 4.5 s before. With the final rule, the longest of 1,167 was 3.4 s.

## An edge without CPU time

We made the campaign's `cpu_overload` harsher: nice 17 or 19 beside two to four busy loops, on one edge in each surge, 7 faults per seed. The runs shared 6 vCPUs with other work, so single rows are noisy.

| The viewer moves | Seeds | Longest wait | `progress` violations | Verdict |
|---|---|---|---|---|
| Only after silence | 2 | 9.8 s | 11 | |
| After 3.5 s, if the edge says `Overloaded` | 2 | 9.2 s | 7 | A wrong guess. Such an edge hardly ever says so: it has little work, and seldom a timer that is 500 ms late. |
| If the pauses between symbols add up to 850 ms | 2, 3 | 8.5 s | 11 | The edge's fetch starves too, so no transfer opens. And a healthy edge pauses transfers in a surge: 4 `bystander` violations. |
| If the answers to its polls are 850 ms late in all | 2, 3 | 5.2 s | 3 | A healthy edge answers ahead of its pacing. But a starved one often answers in time too. |
| **The same, or after 4.2 s if one was 100 ms late** | 2, 3 | 4.4 s | 0 | Chosen. |

The edge could instead report itself as slow and let steering compare it with its peers. We did not build that: it takes two reports and a broadcast from the process that does not run.
A move after 4.2 s without any evidence was not built either, because slow shields would then move a whole region.

`kickoff.yaml --scale viewers=0.2,nodes=0.5,media=0.05` had no such move among 1,217 viewers. Runs that were invalid for lack of CPU time had from 1 to 111 moves
with the reason `leave`. We did not separate this rule's from those that edges asked for.

## Limits

- Steering still places viewers on a starved edge, and they leave it after 4 s. HLS players stay.
- Nobody leaves an edge that says `Overloaded`, because moves would add to the load of a fleet that is overloaded as a whole.

## Mobile viewers left healthy edges

One of three full-size runs of `kickoff.yaml` had a `failover` violation: a mobile viewer left a healthy edge just after another one died. In **simulated** time, 400 mobile viewers
found a healthy edge slow 7 times in 100 s. Each was receiving symbols at that instant. Its link had slowed, and a poll or its answer was lost, which passed for a late answer.

A new symbol now counts as the answer, which left 1 case among 800 viewers. That one came from the rule for a single late answer, which therefore no longer applies during a datagram transfer.
Several lost polls in a row, between two transfers, still look like a slow edge.
