# A denied ticket played on other edges, and after a restart

- **Found by** a model that tested the rights independently.
- **Symptom.** After `session_limit`, the same HLS URL got segments from the 3 of 6 edges that its ticket did not list, and from its own edge after a restart, until it was counted again.
- **Cause.** A verdict went only to the listed edges, which keep it in memory. Every edge accepts an HLS ticket, because a player cannot replace it.

Only the last option was built.

| Option | Objection |
|---|---|
| Send each verdict to all edges | Whoever has one token could make 30,000 edges store any number of verdicts. |
| Ask the subject's counting node | Up to three hops in batches of 0.4 s, in each move of an honest viewer. |
| Save verdicts on the edge's disk | An edge has no disk state, and it covers only the restart. |
| Ask the listed edges | They act as three replicas of the verdict, and one request suffices. |

- **Fix.** An edge asks before it admits a ticket with a limit that is over 5 s old, unless it is listed and was running at the join. An edge that has restarted since the join answers that it does not know. A native viewer's verdict now reaches its other candidates too.
- **Cost.** A join, a failover to a listed edge and a token without a limit cost nothing. Other moves wait for one request between edges, at most 0.5 s.
- **Limit.** The viewer plays if no listed edge knows or answers, or if the edge already has 8 inquiries open. It is then counted again. Refusing it would end honest viewers when a region fails.
- **Tests.** `TestEdgeThatCanHaveMissedAVerdictAsksForItOnce`, `TestInquiryEndsWithTheFirstEdgeThatKnows`, `TestEveryDenialEndsEveryPathAndSparesTheHonestViewer`, and the script `denied_ticket_plays_on_other_edges`.
