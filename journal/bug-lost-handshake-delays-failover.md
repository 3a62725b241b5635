# One slow handshake delays every failover of the browser player

- **Found by** a model that looked for what remains of [the campaign's late failover on a lossy link](bug-browser-late-probe.md). It is shown on the virtual clock only, and no campaign's violation was traced to it.
- **Symptom.** If the first connections wait 1 s for a retransmission, the next segment after the silence of a region takes 6.4 s instead of 4.0 s, at a round trip of 60 ms. The bound is 5 s.
- **Cause.** `EdgeRoute` measures `connectMs` once. That sample keeps the probe's timeout at 2.4 s, and the delay of each hedge at 0.8 s, for the whole session.
- **No fix was tried.** Shorter timeouts on a link that has just lost a handshake risk moves from healthy edges.
- **Test.** In web/test: "expected failure lost-handshake-delays-failover".

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
