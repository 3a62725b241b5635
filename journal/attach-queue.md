# A separate queue and share for attach requests

This attempt was reverted, and [later restored](overload-shares.md).

## Problem

The requests of refused viewers [shared one socket](bug-saturated-edge-does-not-recover.md) with the feedback of admitted ones. A flood displaced that feedback, the admitted viewers began to probe, and the edge shed them, which added requests.

## Options

A **simulated** edge has 1,000 viewers, and its steering refuses nobody. In *tenfold*, it is 80% busy and 9,000 more ask for 6 s. In *shared core*, it is 60% busy and gets a quarter of its core for 10 s. In *pause*, it is 80% busy and stops for 3 s.
Cells are the segments that the 1,000 get in 6 s, relative to the 3,000 that they play, with one seed. A step sends 32 bursts and reads 192 other datagrams, from a queue of 1,000.

| Attach requests | Tenfold: during | 10 s after | Shared core: 20 s after | Pause: 10 s after |
|---|---|---|---|---|
| In the one queue | 0.39 | 0.69 | 0.29 | 0.49 |
| Own queue of 1,000, 16 per step | 0.51 | 0.72 | 0.32 | 0.58 |
| 8 per step, and the correction below | 0.97 | 0.86 | 0.77 | 0.54 |
| The same with a queue of 333 | 0.97 | 1.00 | 1.00 | |
| **4 per step, with a queue of 250** | 1.00 | 1.00 | 1.06 | 0.56 |

**A queue alone gains little.** It needs a share that fits the tenth of the time that admission leaves free. It must also be short: an outdated ticket is answered with a challenge, which causes another request.

**The correction.** An edge with almost no CPU time does not say `Overloaded`, so that its viewers leave. That test used an estimate which cannot rise above 90% utilization. The probes of viewers
kept it there after the core had become free. The test now also takes the current measurement.

The kernel separates the queues, by the routing program of the socket group. A queue in the process would still pay for reading each request. The cost is one more `recvmmsg` per step.

## With real processes

`spillway bench peer overload --roles edge --throttles stop --scale 0.6` ran both versions at once, each on 10 cores that other work also used. A third of its viewers use HLS, and its steering refuses most of the excess.

| Useful work | One queue | Separate queues |
|---|---|---|
| At 3 times the limit | 1.45, 1.45 | 1.03, 0.97 |
| At 10 times | 1.83, 1.53, 1.19, 1.48 | 1.05, 0.99, 1.34, 1.51 |

**So the change was reverted.** The cause was not traced. That edge has 0.07 cores and mostly short steps, so the extra system calls of each step and wait are one suspect, and the correction is the other.
Measure them separately before another attempt.

The evidence is weak. Three later runs with one queue gave 1.05, 1.50 and 0.73 at 3 times the limit. Six runs after the revert, beside those, gave 0.72 to 1.32. A decision needs more runs on an idle machine.

## What failed for the pause

After a pause, the excess is the probes of *admitted* viewers, which are encrypted like all feedback. The edge serves the most overdue viewer first, so all stay late and keep probing.

| Attempt, beside the separate queue | Pause: 10 s after |
|---|---|
| Read 64 instead of 192 datagrams per step | 0.36 |
| Allow for the measured age of the queued feedback before repeating an announcement | 0.55 |
| That, and no reminders while feedback is queued | 0.53 |
| That, with overdue viewers served last, and no media in answer to a probe | 0.76 |

None reaches the 0.99 of `TestSaturatedEdgeRecoversFromAPause`, so none was kept. The last deserves a trial with real processes.
