# The cost of one message

## Problem

After [zero-copy](zero-copy.md), an edge core sent 4.4 times what nginx with TLS does, and the goal was 5. The profile was flat: 64% in the kernel's send path,
17% in feedback and 12% in scheduling, with no function above 4%. All figures are from 8 cores of a 32-vCPU EPYC guest whose other cores were busy.

## Measuring steps of 2%

The same binary varied by 20% between runs. We therefore built edges that switch each candidate on or off at random every 40 ms, and fitted the logarithm of
CPU time per byte to the switches. One run of 30 s then has a standard error of 1.2 to 2%. That scaffolding is not in the repository.

## Every worker was on the short tick

Forcing the 8 ms tick saved 5 and 10% in two runs, and a trace showed that the benchmark's edge never left the 2 ms tick. Fiber viewers near 55 Mbit/s overflow their queue once,
at their network's rate. Some of them then passed for shallow queues for good, and one such viewer is enough.

| Cause | Correction |
|---|---|
| The overflow counted twice, because a burst's tail deficit can come one report after its losses. That report had a deficit of 30 and no loss. | After an overflow, the deficit is at most the loss. Simulated fiber viewers took 34.5 messages per segment instead of 35.5. |
| The flow's queue was taken to be the newest delay less 12 ms for jitter, which is half of a 20 ms queue. | If the flow had overestimated its link, the standing queue counts as its own. Without that condition, this alone gave 34.0. |
| Bursts grew again only after a fall of the rate limit, and this overflow causes none. | They grow after any overflow. |
| The short tick lasted 1 s after each burst into a shallow queue. | It lasts until that viewer's next burst is due. |

The condition in the second row matters: without it, a viewer beside BBR in a 30 ms queue starved in 26 of 30 seeds. With it, the sharing tests pass on 60 seeds.
After its joins, the edge is now on the short tick for 6% of the time.
