# Between machines, a benchmark moved viewers that a successor already served

A model that tested the edge's limits independently traced it. After a kill, the benchmark reported that viewers had left healthy edges: the dead edge's successors.
With the dead edge's service address missing from two of five configurations, it counted 85 such moves on one machine, and none with complete ones.

**Cause.** An edge knew of another's service address only from its own configuration. Each machine of a benchmark lists only its own, and so does a deployment that is half-way through adding them.

**Options.** Listing every address in every configuration would make edges of other machines successors, although they cannot take the address. Excusing the moves in the checker would hide them.

**Fix.** An edge states in its status that it has a service address, and those that poll it remember that. An edge that fails before its first poll still counts as having none.

**Test.** `TestServiceAddressThatOnlyItsEdgeStatesKeepsItsViewers`. We did not repeat the run between machines.

## A second run failed with "create a veth pair: file exists"

A closed socket with unsent data keeps its namespace, and so its port of the bridge, for minutes. A run now deletes the ports with the bridge.
`TestLinkCanBeCreatedAgainWhileAMachineOfTheLastRunLingers` shows it.
