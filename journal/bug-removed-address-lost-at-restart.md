# A removed service address was lost when all its successors restarted

The known issues listed this. Only another machine's datagram started the lease of an address that the configuration lacked. If all servers had restarted, nobody sent one, and the players stayed stopped.

Resuming every saved address was rejected: a machine that returns after a month would claim one that a foreign host may have by then, and the other voters would grant it.
A supervisor now saves, every 10 s, the time at which it last kept a removed address. It resumes one whose time is within 40 s, in either direction, and treats it as used for 30 s.
A machine that was down during the removal has no such time. The field is optional, so both releases read each other's file.

The address returns after the 10 s for which a restarted successor waits for an owner.
`TestRestartedAgentResumesOnlyARecentlyKeptRemovedAddress` fails without the change.

## A clean stop erased the record

A model that tested the operator's tools independently found that this held only for SIGKILL. After SIGTERM, nobody held the address again in 2 of 7 joint restarts and 2 of 4 rolling ones.
A stopped node retires its agent, which then deleted the owner from the state file if it ran one more step before the supervisor's exit.

A retired agent now leaves the record as a kill would, and its time expires as above. The address stayed in one rolling restart, and returned after 12 s in one joint restart.
`TestRetiredAgentKeepsTheRecordOfARemovedAddress` fails without the change.
