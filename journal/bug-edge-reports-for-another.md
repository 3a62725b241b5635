# A compromised edge could pose as any other

- **Found by** a model that audited the access checks.
- **How it showed.** Steering accepted a load report for `edge-1` from `edge-2`. One edge could so mark all others as draining.
- **Cause.** All edges held the same `edge.key`.

Only the last option was built. The comparison is by reasoning.

| Option | Objection |
|---|---|
| Check the source address | It refuses honest edges behind NAT or with several interfaces. |
| Call the sender back at its configured address | Every first report depends on that call, and an edge outside the configuration has no address. |
| One pair of files per node, written by `init` and `renew` | 4,800 files for 2,400 edges, and a `renew` for each added edge. Executables of 0.5 look for `edge.crt`, so a rolling upgrade needs both kinds. |
| `secrets export` issues `edge.crt` for the selected edges | Edges of one machine can act for each other, but they can read each other's files anyway. |

- **Fix.** The exported certificate lists its edges. Steering checks a report's name against it, and a client checks the edge that it dials.
  File names and commands are unchanged, and 0.5 ignores the list. The check needs no configuration entry, so it also covers an edge that steering has never heard of.
- **Released secrets.** A certificate without a list stays valid for every edge. No switch ends that, because a rotation of the authority already revokes certificates.
- **Only edges** are restricted, because they run in other parties' racks. With a restricted certificate, a renamed shield would be refused until every edge had reloaded.
- **What remains.** An edge can overstate its own capacity, and holds `ticket.keys` and `viewer.key`. After a compromise, rotate the authority and the ticket key, and replace a public `viewer.crt`.
- **Tests.** `TestEdgeCannotReportTheLoadOfAnother`, `TestClientRefusesAnEdgeAtTheAddressOfAnother`, `TestExportedEdgeCertificateIsValidOnlyForTheSelectedEdges`.
