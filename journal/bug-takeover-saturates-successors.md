# A takeover spent its successors' CPU time on needless work

A model that tested edges near their CPU limit found this. It continues [the first fix](bug-orphans-wait-behind-new-connections.md), and does not end the bug.

## How it showed

Three edges used 45% of one core each, and one died. Most of its HLS players waited 6 to 15 s.

## Causes and fixes

| Cause | Evidence | Fix |
|---|---|---|
| Each replica probed every connection in all ten rounds, also after its reset. It never learned the verdicts for other servers' clients. | 0.64 s of a supervisor's CPU time for 800 moved viewers | Servers tell each other which connections are restored, or have answered a probe with a reset. Those get only one more, after the orphan period. |
| An edge moves the viewers of a silent edge unless its address answers a probe within 2 s. On a successor that probe waited behind the viewers' own handshakes. | Manifests moved the players at 2.7 s, in the middle of their handshakes, and each dialled again. | An edge that has adopted the address needs no probe. |
| The gates for needed and for surplus connections divided the idle time equally. | 45% of the handshakes were surplus, and these waited less than the needed ones. | The surplus gate gets only its share while a needed connection waits. |
| A viewer's connection to the successor's own address, for its manifest, made its second connection to the adopted address surplus. | Read in the code | Connections are counted for each pair of addresses. |

## Results

The case adds viewers until the edges are 45% busy. Since requests have become cheaper, that takes about 4,500 viewers, for whose models we lacked the cores. So 2,100 viewers played on edges
of which another process took 55% of each core, which left them about 40% busy. The machine was shared, and its speed varied by half between runs.

| Version, in alternating runs | Of 700 moved viewers, waited over 5 s | Longest wait, s |
|---|---|---|
| Before | 115, 461, 440 | 6.1, 9.5, 8.2 |
| With the four fixes | 262, 103, 178 | 6.5, 5.8, 6.2 |

No viewer stopped, and none of another edge waited over 5 s. With 45% of the core taken, one run with the four fixes had no late viewer; before them, two had 77 and 439.
We did not time the fixes apart in enough runs to tell their gains from that noise.

## Wrong guesses

- **One probe after a reset suffices.** The first fix did that, and the results above are of it: probes took 0.12 s for 600 viewers. It assumed independent losses. A model that tested it with bursts of loss
  found that 2 to 16 of 590 viewers lost both, and waited 7.4 s or more. Silence proves nothing, so the probes now end only with the client's own reset. In one run each, the probes then took 0.11 s for 600 viewers, and none of 583 and 571 viewers with bursts of loss waited over 5 s.
- **One goroutine applies all verdicts.** It took 4% of the supervisor's time.
- **Restored sessions make their viewers wait at the gate for reconnections, which has a small share.** One pair of runs seemed to confirm it. A rule that sent these viewers to the other gate
  gained nothing (458 and 308 late, against 163 and 0), and counters then showed that only 5% of the connections use that gate.

## What remains

A moved viewer needs three handshakes, for video, audio and another viewer's manifest. Each takes 0.45 ms in the edge, and the four or five old connections cost about as much as one more.
That equals the viewer's requests of about 6 s. A successor at 45% rises to 68%, and has 3 s after the takeover, in which its spare time covers the requests of 4 s for each moved viewer.
So cheaper requests have made the case harder at the same load: it has more viewers, and a handshake costs what it did. Further successors divide that work, as do more cores for each viewer.

A larger share for handshakes would delay the requests of the viewers that already play, which have 3 s to spare. One run with 0.6 instead of 0.4 had waits of at most 3.3 s, on a machine that was faster at the time.
We left it, because the same share serves a surge of newcomers.

## Tests

`TestOrphanIsProbedAgainOnlyIfItsVerdictCanBeLost`, `TestOrphanOfAnotherServerIsProbedUntilItIsClosedOrRestored`, `TestViewersOfASilentEdgeMoveOnlyIfItsAddressStaysSilent`,
`TestSurplusConnectionGetsNoIdleTimeWhileANeededOneWaits` and `TestClientNeedsItsConnectionsToEachAddressOfTheServer`. The case `takeover_on_half_idle_edges_stalls_viewers` remains an expected failure.
