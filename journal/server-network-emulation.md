# Impairing the network between servers

Scenarios need delay between regions, partitions, and late or lost load reports, for up to 2,643 processes, without root. The test
kernel has no `netem`.

| Option | Why not, or result |
|---|---|
| A network namespace for each region, with a forwarding process | Needs root, and a partition of single nodes needs one namespace per node. Not built. |
| A TCP proxy in the launcher | Every byte between servers would cross the process that also runs the viewers, and 15,000 connections would need 30,000 of its 20,000 descriptors. Not built. |
| Wrap both ends of each connection | The accepting side does not know who dialed until the TLS handshake ends, and a certificate names only a role. |
| **Wrap the dialing side** | Chosen. It knows both ends, so it delays and holds both directions. A connection without delay is a plain socket unless the scenario has a partition, so CPU figures do not include the emulation. |

- A partition holds data and the close back instead of failing the connection, because that is what TCP does. An error would let a node
  fail over at once, and hide every missing timeout.
- Report faults were first planned as a delay on the edge's connections to steering. That would also delay TLS handshakes past their
  timeout, and turn a late report into a lost one. They wrap the HTTP transport instead, and a report whose sender has timed out still arrives.
- Conditions reach a process through its standard input. The first version wrote to paused processes too. With 40 regions a message is
  9 kB, so eight faults during one pause would have filled the pipe and blocked the code that ends the pause. A paused process now gets the
  newest conditions when it resumes.
- The emulation does not model TCP's slow start over the added delay, so the first large transfer between regions is too fast. The run
  with real delay in [one region](earlier-results.md#one-region-between-machines) covers that.

A real outage, such as a destroyed machine, must reach the checker before the viewers react, or their moves look unprovoked. Declaring
its time in advance would be too coarse, because the tool that injects it has its own latency. So the machine sends a heartbeat every 50 ms,
and 350 ms of silence dates the outage from the last one. Nine observers of the same outage agreed within 63 ms.
