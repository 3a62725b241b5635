# The client's CPU time

## Problem

The target is 2% of a core at 8 Mbps and 5% loss, which is about 900 datagrams a second. Per second, hashing, decrypting and decoding
1 MB take about 1 ms, or 0.1%. The first measurement, with reads 4 ms apart, was 2.8%. In its profile the Go scheduler and the
kernel's context switches had 60%, `recvmmsg` 11% and the viewer state machine 8%. The cost is in waking up, about 55 microseconds
per context switch in this virtual machine, and a slow link spaces the datagrams of a burst so that each would be a wakeup.

## Options

`spillway bench peer lossy --parts cpu`, three runs each, on 4 cores of an AMD EPYC KVM guest.

| Socket | Share of a core |
|---|---|
| `net.UDPConn`, one read per datagram | 8.0, 8.0, 8.8% |
| `recvmmsg`, then sleep 4 ms | 2.5, 2.5, 2.6% |
| `recvmmsg`, then sleep 10 ms | 1.7, 1.7, 1.7% |
| **`recvmmsg`, then sleep 20 ms** | 1.2, 1.2, 1.3% |

## Decision

20 ms, on Linux. We first chose 10 ms, which is under the 13 ms that the viewer waits anyway before it reports on a transfer's last
burst. On 8 cores of a busier machine that measured 2.1%, and 20 ms measured 1.7 to 1.8%, so that report may now be 7 ms late. The portable
socket remains for other systems, which have no kernel timestamps through the standard library.

Reading late must not distort what the edge learns:

- Arrival times come from kernel timestamps, so the link rate is still measured from the spacing inside a burst.
- The timer drains the socket before it runs. Otherwise a report would count waiting symbols as lost.
- Nothing sleeps in the first second, so the join is not delayed.
- A sleep may fill only half of the granted receive buffer: at the highest sending rate for the first sleep of a transfer, and at
  the observed rate afterwards. The figures above had the full 1 MiB.
