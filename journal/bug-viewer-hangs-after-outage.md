# A native viewer hung for good after an outage

- **Found by** a model that tested the clients independently.
- **How it showed.** All steering nodes and edges were down for 8 s, and an edge answered first. 4 to 6 of 6 `watch` processes then had no further event, join or error.
- **Cause.** Two faults together. `returnAfterOutage` began a new attempt while the viewer was already attaching, and `setPhase` takes no first step in the same phase.
  So nothing was sent, and the deadline stayed at the least `time.Duration`. The client subtracted its clock from that, which overflowed to a timer of 292 years.
  The simulation could not show it, because it raised each deadline to the present.
- **The same mistake elsewhere.** A ticket that was used again kept only the edges that the attempt had asked. After one outage, or if its own edge stayed dead,
  the viewer had no other edge while steering was down.
- **Fix.** `attachWithTicket` is the one way to use an earlier ticket, and always sends. The ticket keeps the edges that steering issued, and the viewer takes its failed session
  back if that edge does not answer. The client never subtracts from a deadline before the present. The benchmark and the browser already did not.
- **Tests.** `TestViewerResumesAfterFaultsInAnyOrder` takes down the link and the servers in random orders, and requires a usable deadline after every call, an event every 5 s,
  and a segment within 5 s of the last return. The old code failed 94 of 200 seeds, and the new one none of 1,500. `TestViewerKeepsTheEdgesOfItsTicketAfterAnOutage`.
