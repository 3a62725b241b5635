# The benchmark misreports a machine whose link is full

We found both faults in [the run at full size](where-the-time-goes.md#full-size), in which the tunnels of some machines dropped packets for minutes.

- **3.5 million false violations of `integrity`.** All were on 12 of the 14 machines that had not received the end of the publisher's record. The checker called every later segment unpublished.
  Such a machine now gives no verdict from the record's last sequence number on, and the run stays invalid. `TestIntegrity` has both sides of that boundary.
- **Two machines exited, with their nodes and their results.** They had waited 10 s for another machine's count of viewers, from which a fault selects the busiest edge. So a late generator became the loss of two further machines.
  The machine now selects from the counts that it has, and invalidates the run (`TestBenchKeepsItsResultIfAMachineWithViewersIsSilent`).

We did not make the publisher's machine wait for its followers. It would need an acknowledgement from each, and a machine that was a minute behind has judged the live lag wrongly anyway.
