# The manual's steps for a restore could not be followed

A model that tested the operator's tools found these.

| Symptom | Fix |
|---|---|
| The backup named `revocations`, which does not exist before the first one. | The guide's commands test for it. |
| A restore needs a running shield, but `spillway cluster` restarts a replica, and stopping it stops the shield. | The guide moves the data directory away and puts a file in its place. |
| `secrets export /etc/prometheus/spillway` created a missing parent with mode 0700. | Only the destination has that mode. `TestExportRestrictsOnlyItsDestination` fails without the change. |

The steps were run on one machine, together with going back: a backup under 0.6.0, the upgrade, a revocation, and the restore with the executable of 0.6.0.
The sequence numbers 1 to 27 were each acknowledged once, and the revocation survived.
