# A compromised edge can pose as any other

- **Found by** a model that audited the access checks.
- **How it shows.** Steering accepts a load report for `edge-1` from `edge-2`.
- **Cause.** All edges hold the same `edge.key`.
- **Why it is open.** With released secrets, two edges have no credential that differs. A check of the source address would refuse honest edges behind NAT or with several interfaces, and cannot separate those of one machine. A certificate per node needs new secrets, and the authority's key for every added edge. The edge would still hold `ticket.keys` and `viewer.key`, with which it can pose as another to viewers. This is from reasoning; no fix was built.
- **Considered again.** Steering could confirm a report's sender by calling its configured address. A compromised edge could still attract the region's viewers by overstating its own capacity, and every honest first report would depend on that call. It was not built.
- **Decision.** Edges keep their shared certificate. One per node would need new secrets on every machine before an upgrade, and a compromised edge could still pose as another to viewers.
- **Remedy.** After a compromise, rotate the authority and the ticket key, and replace a public `viewer.crt`.
- **Test.** `TestEdgeCannotReportTheLoadOfAnother`, which is expected to fail.
