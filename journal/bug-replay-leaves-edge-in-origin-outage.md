# A browser's replay takes a waiting edge for a hung one

- **Found by** the fault campaign (`bystander`, seed 13005): a page on a lossy link sought back as all three replicas failed. It changed its edge three times in 5 s with the reason "the edge does not answer", and reported `unreachable`.
- **Cause.** While a segment is pending, the player probes its edge with the current playlist, and waits 1 to 2.4 s. A replay's playlist can itself wait for the origin: for 0.5 s, or longer if the edge must fetch the history. That is inferred from the code, because the record has no probes.
- **Why it is open.** A probe of the live playlist would count as a listing in the edge's session, which was not examined. No fix was built.
- **Test.** In web/test: "expected failure replay-leaves-edge-in-origin-outage".

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
