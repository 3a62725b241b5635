# The supervisor followed the files instead of its node

A model that tested service addresses independently found these, and another that tested the operator's tools.

| Trigger | Symptom | Cause |
|---|---|---|
| A reload with new ticket keys is reverted | The reverted nodes stayed fenced. | The supervisor read the files at each reload, and never learned of a revert. |
| Every node refuses a renamed region | No takeover followed a death. | It applied refused files too. |
| Seven of ten edges are removed, with SIGHUP before `spillway reload` | The other three were fenced for good. | A stopped node's agent stopped voting before any owner had changed its group. |

## Fix

A heartbeat states the version of the configuration in effect. The supervisor reads the files when that rises, and returns to its earlier snapshot when it falls.
A refused reload has two remaining effects, which the documented restarts need: a supervisor without an agent begins to vote, and an owner yields an address once the node to which the file moves it asks for it.
The agent of a removed node votes until the supervisor exits, or another node needs its name or port.

## Options

- **Comparing digests** fails across releases, because a supervisor outlives upgrades of its nodes and the digest covers the settings.
- **Sending the configuration from the node** would let an unprivileged process choose the command of a privileged one. The snapshot has a gap instead: a file that changes within 0.2 s after a reload reaches only the supervisor.
- **Replacing the agent with one that only votes** would withhold its vote for 850 ms, which exceeds a lease.
- **Ending the vote when the group has changed** needs the last version of the membership, which only its new members receive.

## Tests

`TestRefusedAndRevertedReloadsLeaveTakeoversWorking` and `TestRemovedEdgesKeepVotingAndKeepTheirViewers`.
