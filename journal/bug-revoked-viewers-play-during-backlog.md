# Revoked viewers played until their edge had copied the whole list

- **Found by** a model that compared the manual with the promise of 5 s.
- **Symptom.** With a million subjects, a restarted edge needs at least 15 s for the list, and served revoked viewers meanwhile.
- **Cause.** Pages follow the order of the log, whoever plays. An edge takes the list from the shields that send its media, so only the length of the list can delay it for long.
- **Rejected.** Refusing joins until the list is complete: every restart would refuse honest viewers for that time.
- **Fix.** While an edge has a backlog, it looks up the subjects of its sessions every 2 s. A shield with a backlog passes the lookup to its own upstream, so a region that has restarted as a whole is covered too.
- **Result.** With 2 million subjects, and a shield and its only edge restarted on two cores, the last subject was denied after 2.0 s instead of 6.0 s, in one run of each.
- **Cost.** Nothing without a backlog. With one, 49 bytes per viewer every 2 s, for subjects of 36 bytes. Nodes of 0.6.0 refuse the lookup, and the pages then bring the records as before.
- **Limit.** A steering node without the list still issues the ticket and the first media, until the edge evicts the viewer.
- **Test.** `TestRestartedRegionLearnsOfItsRevokedViewersBeforeTheBacklog`, which also fails without the shield's part.
