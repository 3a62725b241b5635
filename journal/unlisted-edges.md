# Edges that other files do not list

Steering already gave such an edge viewers. But it could not probe it, and `status`, `drain`, `reload` and `restart` did not know it.
The load report now has the edge's node address, and each command first asks one steering node of each region. A registry at the origin
was not built: it would put an edge's start behind a quorum on another continent, and steering already has the list.

## Health checks

| Listener | Verdict |
|---|---|
| The node port, with an optional client certificate | Rejected. Anyone could then hold connections on the port that carries the stream. |
| The viewer port | Kept for load balancers. An overloaded edge answers late there, and a survivor answers for a dead edge's service address. Both would mislead a check that restarts processes. |
| `--health-address` | Recommended. It shares no queue, and needs no entry in the file. |

## Comparing configurations

A hash of the file would differ for a comment, and for every edge that lists itself. The digest is therefore a sum over the decoded values, with one term for each edge, and
`status` subtracts an unlisted edge's own term. Defaults are part of the values, so only nodes of the operator's version are compared.

## A session on an unlisted edge could not continue

A model that tested rights independently renewed a token with `ticket=` and `edge=` on an edge that only its own file lists. It got a new placement, and status 403 once the token had expired.
`continueSession` knew only the configured edges, and now also asks the placer. `unlisted_edge_session_cannot_continue` shows it.
