# Native viewers waited for an edge that had lost its service address

Earlier campaigns had shown waits of 5 to 6 s after a link's loss of about 1 s, without a cause. The `operator` rounds showed five in 98 faults, of 5.3 to 9.4 s.

A viewer that waits for its next segment does not notice an outage of under 2 s, but a successor takes the address in that time and keeps it for 10 s.
The edge then had its feed again and could send, while the successor dropped the viewer's datagrams. The viewer took each status for the answer to its probes, and stayed until the edge gave up.
A one-way partition does not show this, because that edge also loses its feed and asks its viewers to leave.

| Option | Result |
|---|---|
| Fence the edge's outgoing UDP | Rejected on paper: an edge that only lacks voters would cut off viewers that have nowhere to go. |
| Make it a cause of departure | Rejected: such an edge is not ready, and so would never take its address back. |
| Ask viewers to move while another machine holds the address | Failed, with moves after 6.6 to 7.6 s: an edge that hears no voter does not know the holder. |
| Ask them while the edge does not hold it | Chosen. A viewer stays until another edge has admitted it. |

The cost is a needless move if an edge loses its lease and regains it before any successor.

In `TestNativeViewerLeavesAnEdgeWhoseAddressHasMoved`, the move came 6.7 to 7.5 s after the takeover in four of five runs without the change, and at once in ten of ten with it.
