# An edge exceeded its capacity as its isolation ended

- **Found by** long campaigns: seeds 13003 and 13004 measured 1.009 and 1.019 times the capacity in 2 s.
- **Cause.** A packet capture showed it. The edge opened its connections to shields, steering nodes and other edges again, and they to it. Those TLS handshakes were up to 400 kB in a second, and no pacer counted them.
  On an edge of 20 Mbit/s that is 8% of the window. The same traffic took full edges to 1.002 without any isolation of their own.
- **Wrong guesses.** [Stalled viewers' connections](bug-resumed-connections-exceed-capacity.md), and closed sockets with unsent data. Retransmissions were under 10 kB in the two worst windows.
- **Fix.** Each write to a connection between nodes is charged to the viewers' pacer, and does not wait. A connection that forwards segments has its own account.
- **Limit.** The charges stop at 5% of the capacity, with a burst of 100 ms. Otherwise anybody who reaches the node port could stall viewers with handshakes. Acknowledgements of fetched segments still rely on the 2% that the pacer leaves.
- **Result.** Two edges were cut off repeatedly under an overloading audience, for 170 s each time. The six edges' highest windows were 0.986 to 1.015 before, and 0.975 to 0.990 after.
- **Cost.** Viewers of a full edge wait for those bytes.
- **Tests.** `TestHandshakesWithOtherNodesCountAgainstTheCapacity`, `TestFloodOfHandshakesTakesABoundedShareFromViewers`.
