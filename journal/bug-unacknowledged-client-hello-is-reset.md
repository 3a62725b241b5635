# A takeover reset a connection whose ClientHello no machine had acknowledged

- **Found by** CI: `TestTakeoverContinuesConnectionsInTheBacklogOfAKilledMachine` failed once, for two connections whose ClientHello followed the kill.
- **Cause.** A killed supervisor took 0.4 to 0.7 s to exit on busy cores, and its lease ends 0.5 to 0.75 s after its pause. A ClientHello between that end and the takeover met the fence, so no replica had a copy.
  The successor took it for [a lost copy](unanswered-connections.md#a-lost-copy), and reset the connection. Each address has its own lease, so one IP version could fail alone.
- **Fix.** Until the server's first write, the kernel copies its acknowledgments to the replicas too. A successor continues a connection if it has every acknowledged byte, because the client retransmits the others. That also covers a dead link.
  A replica passes the acknowledged length on in a datagram that earlier versions ignore.

| Option | Result |
|---|---|
| Copy the ClientHello before the fence drops it | Rejected on paper: it is still lost behind a dead link, and between the announcement and a successor's first capture. |
| Wait for a retransmission before each reset | Rejected on paper: it delays the reset after a lost copy by seconds. |
| Copy the acknowledgments | Chosen. |

| Failures with `-race`, four runs at once on four cores | Before | After |
|---|---|---|
| That test | 13 of 24 | 0 of 20 |
| The same, with the late ClientHello at a random time 0.4 to 1 s after the pause | 11 of 16 | 0 of 24 |

The 13 include runs in which a compiler shared the cores, and healthy machines lost their leases.

- **Cost.** One or two small packets to each of two replicas for a connection, and a lookup for each outbound packet without PSH. A model that tested the fix measured about 10 µs, or 10%, more for each replica, and at most 3% more for the owner. Of 1,200 handshakes at 8% loss, resets fell from 132 to 65 after a pause, and results after over 5 s rose from 8 to 16. A continued connection waits for its client's retransmission.
  If the copies of both a ClientHello and its acknowledgment are missing, the connection ends at the handshake's timeout instead of at once. That needs a failed machine of an earlier version after 0.6.0 whose copy was lost, or an overloaded replica.
- **Caused by the fix,** and found by that model: a ClientHello over 2 s after its SYN hung for 10 s, in 18 and 27 of 90 connections. The kernel stopped copying after 2 s, but a replica kept the opening for up to 6 s.
  The kernel now copies for 6 s, and all 90 got their response within 1.3 s (`TestOpeningDoesNotOutlastTheKernelsCopies`). Its set of 65,536 openings therefore fills at 11,000 silent connections a second instead of 33,000.
- **Open.** Every packet renews a replica's opening, but only a SYN-ACK renews the kernel's set. Another model sent a ClientHello in two parts, 3 and 6.4 s after the SYN, to a paused machine: 8 of 8 connections hung for 11 s, where they had been reset after 0.7 s.
  Ignoring the acknowledged length from 6 s after the SYN-ACK should fix that, and was not tried. `TestRenewedOpeningDoesNotOutlastTheKernelsCopies` is an expected failure.
- **Tests.** The case `dead link` of `TestTakeoverContinuesConnectionsBeforeTheirHandshake` was an expected failure, and now requires all 32 responses. `TestOpeningNeedsACopyOfOnlyTheAcknowledgedBytes` has the decision, and `TestReplicaGetsTheAcknowledgmentOfAClientsFirstBytes` the kernel's rule.
- **A race in the tests.** `spillway status` can call a steering node ready before its successors are its replicas: in 1 of 6 starts one was still missing. A fault in that time is the likely reason why one run lost all of that node's connections. The two tests of handshakes now wait for the replicas first.
