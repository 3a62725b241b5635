# A captured Attach is amplified (partly open)

- **Found by** a model that audited the access checks.
- **How it shows.** An edge sends up to 328 kB to a silent address for one replayed datagram.
- **Cause.** An unused ticket that is under 5 s old proves its address, which saves a round trip at every join. An Attach was valid at all three edges of its ticket, so a passive observer could start two transfers that the viewer never asked for.
- **Fix.** The sealed cookie of a first Attach now names its edge, and any other edge sends a challenge. Earlier edges ignore that cookie.
- **Cost.** 8 bytes per Attach. A client of 0.5.0 or earlier is always challenged, which takes one round trip.
- **Open.** An attacker that can also drop the viewer's Attach can deliver it up to 5 s later, once, and so start the transfer that the viewer had asked for. The edge receives the same datagram as from a slow path, so only a challenge
  before every first transfer would stop that. A captured Join with an address proof also still gets one first part from each other steering node.
- **Decision.** No challenge was added. It would cost every join and failover a round trip, to stop an attacker on the viewer's own path from delaying one transfer of at most 328 kB to the address that asked for it.
- **Tests.** `TestCapturedAttachStartsNoStreamAtAnotherCandidate`, and `TestCapturedAttachStaysWithinTheAmplificationLimit`, which is expected to fail.
