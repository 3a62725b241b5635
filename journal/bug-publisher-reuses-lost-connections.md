# A publisher reused connections that a firewall had lost

- **Found by** a model that tested the core independently.
- **Symptom.** A stateful firewall before the publisher lost its state, and dropped the packets of the old connections. Nothing was saved for 18.4 s, although new connections worked at once. Live viewers stalled for 13 s and skipped six segments. An outage of 3 s that kept the connections cost 3.4 s. 0.6.0 does the same.
- **Cause.** The probes have their own pool, and reconnected after their timeout of 3 s. The upload and its only hedge then each took a dead idle connection, and waited for `responseTimeout`.
- **Fix.** When a replica's probe first times out and no other replica is healthy, the publisher closes its idle connections. The same fault then cost 3.6 and 4.8 s in two runs, with one and with twelve channels, and no viewer stalled.
- **Rejected on paper.** Closing them at every failed probe. One dead replica would cost the others their warm connections every 3 s, and each call cancels a dial that has outlasted its probe, so a very slow path would never connect.
- **Cost,** measured by a model that tested the fix. With a round trip of 1 s and 5% loss, the first save took 16 to 19 s instead of 11 to 15 s, in two runs each, probably because a dial is cancelled. At 800 ms without loss nothing changed.
- **Limit.** If the firewall loses only the connections to some replicas, the upload's hedge has to reach another.
- **Test.** `TestIdleConnectionsAreClosedOnlyWhenAllReplicasBecomeSilent` fails without the fix.
