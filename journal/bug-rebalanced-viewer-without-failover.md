# A rebalanced viewer could not fail over while steering was down

- **Found by** a model that tested delivery independently.
- **Symptom.** Six of six got no segment for 20 s beside an edge with 990 free slots.
- **Cause.** Their tickets named only edges with room for a whole demand, and edges applied that condition for the ticket's lifetime.
- **Fix.** Steering completes the ticket with other local edges. Only the first candidate takes the move. After 1.5 s the others admit the viewer like any other.
- **Cost.** A move that its first candidate refuses no longer goes to a second.
- **Test.** `TestRebalancingTicketAlsoNamesEdgesWithoutRoomForAMove`, `TestRebalancingTicketAdmitsByTheViewersOwnDemandOrForAFailover`.
