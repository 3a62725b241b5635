# Connections were neither finished nor reset

A model that tested service addresses independently found the first three, and one that reviewed the design the last.

**A supervisor that restarts at once.** It regained its address before a successor, and its new fence withheld the FIN of the killed edge's sockets. They caused no reset, so 3 to 15 of 16 viewers waited for their own timeout.
A supervisor that finds the tables of a killed one now leaves the address to the successors for 1.5 s, and they finish the responses. If none takes it, the fence passes those FINs for 15 s.
Test: `TestSuccessorsFinishTheResponsesInProgress/restart`.

**A client without SACK.** It cannot state that it holds data beyond a hole. A restored socket discards the acknowledgment of bytes that it has not sent, so 8 of 24 viewers hung.
Such a client is now reset unless it has the whole response, which also cuts one that had lost nothing. Sending the rest as raw segments would carry only 10 kB per round trip.
Test: `TestClientWithoutSACKIsResetUnlessItHasTheWholeResponse`.

**A stateful firewall with `nf_conntrack_tcp_loose=0`.** It dropped the clients' packets before the kernel could answer with the reset that reveals an orphan, so 8 of 8 viewers waited 20 s.
The replicas now send their records to all servers, which add the entries that a probe adds with the default setting. The longest wait is 3.0 s.
`notrack` was rejected, because many firewalls accept only new and established connections, and so was changing the operator's setting.
Test: `TestSuccessorsFinishTheResponsesInProgress/strict_firewall`.

**Unbounded goroutines.** Viewers' packets started any number of lookups and repairs of holes, and a repair can fetch a segment. They are now limited to 32 and 1,024.
Tests: `TestOrphansStartABoundedNumberOfLookups` and `TestOrphansStartABoundedNumberOfRepairs`.
