# A flush of the rules gave an address two holders for 0.25 s

The fault campaign's `operator` rounds found this in their first run, twice in 26 faults. The manual listed it as a limit.

Every machine that may serve an address keeps it on its loopback interface, and Linux answers ARP for any local address. Only an nftables rule dropped those answers.
After `nft flush ruleset`, a drained owner or a successor answered beside the holder until the supervisor's next inspection.

| Option | Result |
|---|---|
| Follow nftables events | Rejected on paper: it shortens the time, but does not remove it. |
| A table with the `owner` flag, which a flush skips | Rejected on paper: before Linux 6.9 it ends with its process, and a killed supervisor must leave its fence. |
| `arp_ignore=1` | Rejected: the interface would stop answering for the machine's other interfaces. |
| Scope `host` for the loopback copy, and `arp_ignore=3` | Chosen. The kernel then answers only for the copy that the holder has on its interface. |

IPv6 never answered for another interface's address. The cost is a changed setting of the interface, which stays after the supervisor's exit.

`TestOnlyTheHolderAnswersARPAfterAFlushOfTheRules` got 10 replies from a fenced machine and from a mere server without the change, and none with it.
