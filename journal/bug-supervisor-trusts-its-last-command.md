# The supervisor trusted its last command instead of the kernel

A model that tested service addresses independently found these.

| Trigger | Symptom | Cause |
|---|---|---|
| The interface is deleted and created again | The machine stayed fenced; after all three, the region was down. | Its index was read once. |
| The link is set down and up at once | An IPv6 address had no holder, and `status` was green. | The kernel deletes the address, which was added only at an acquisition. |
| `nft flush ruleset` on a drained edge | Two machines answered ARP. | No renewal touches the table of a fenced address. |
| `takeover.command` fails on a returning owner | The address was unreachable, and `status` was green. | The failure was only logged. |
| The edge's process gets no CPU time | No answer for 40 s, and no takeover. | The heartbeat's age counted only between two processes. |
| All machines restart while one is dead | The dead one's addresses had no holder. | Only a datagram started the member of another node's address. |
| Each `viewer.crt` names only its own hosts | After a drain, every viewer failed verification. | Nothing compared the certificate with an adopted host. |

## Fix

`followKernel` compares the interface, both copies of each address and the hooks' rules with the applied order every 250 ms, and repairs them in place. Only a new interface index reopens the endpoint.
A machine whose route command fails releases the address. Health follows the heartbeat's age and the certificate. Saved groups start their members. `AddressStatus.Fault` carries what remains to `status`.

The comparison raises the CPU time of an idle supervisor with two nodes from 11 to 16 ms/s (one run of each, side by side on a loaded machine).

## Options

- **Comparing inside the renewal** was rejected: an address dump can wait for the kernel's RTNL lock, and a late renewal fences the address. The comparison takes the member's lock only after it has seen a difference, and then reads again.
- **The heartbeat's age alone** would also release the address of a saturated edge, and pass its load on. CPU time between two checks counts like a heartbeat.
- **Netlink notifications** would include every renewal of every table, and can be lost.
- **Releasing at every failed `acquire`** is worse than the bug when the same credentials have expired everywhere and the route still leads to the owner. So the owner releases once, takes the address back if it becomes vacant, and then keeps it.
- **Releasing at the first failure, for a minute**, was the first fix. A model that tested it found that one rate-limited call for each address then refused a starting region's joins for 65 s. A release now needs a second failure or a timeout, and the delay begins at 10 s.

## Tests

`TestInspectorFindsEachChangeOfABinding`, `TestSupervisorRepairsWhatOtherProgramsChange`, `TestMachineLeavesAnAddressWhoseRouteItCannotMove`, `TestCommandReportsARepeatedFailureUntilTheRelease`, `TestProcessWithoutHeartbeatsGivesUpItsAddresses`, `TestAddressOfADeadMachineHasAHolderAfterAllOthersRestart` and `TestStatusNamesACertificateThatPreventsATakeover`.
