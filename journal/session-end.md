# When a session ends

Only a join checked the token, so a viewer whose renewal was refused played on for ever. A session now ends at `session_exp`, or 4 hours after `exp`: stock players cannot renew,
and an outage of the token service must not end a match. The ledger evicts it, so the rule is the same on every transport.

A viewer that has renewed its token must continue. We compared two designs by reading, not by measurement.

| Option | Cost |
|---|---|
| The edge asks for a new ticket in a Status, and takes it from a Feedback. Commit a98e16e has the edge's end. | Two fields on the wire, and a third way for a viewer to replace its state. Running viewers of the previous release would not know it. |
| **The viewer is evicted, and joins again within its buffer** | Two round trips every few hours. A full region would refuse it, so steering names the edge whose slot it has just freed. |

An HLS ticket still ended with its token, so a session that was allowed to continue could neither get a manifest nor enter another edge. It now lasts as long as the session.
Only a placed URL, which begins a new session, checks the token's expiry.
