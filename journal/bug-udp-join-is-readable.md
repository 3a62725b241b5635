# A UDP join shows its claims, and tickets have no forward secrecy (open)

- **Found by** a model that audited the protocol.
- **How it shows.** An observer reads the channel and the token's claims in a join. Whoever has recorded a reply, and later obtains the ticket key, has that session's secret.
- **Cause.** A join takes one round trip, and its only shared secret is the token's signature. Steering needs the claims to compute that signature, so it cannot encrypt them. An edge has no state before the viewer arrives, so the ticket must carry the session's secret under a long-lived key.
- **Why it stays.** Hiding the claims needs a public key of steering in every client, and forward secrecy a key exchange with each edge. Both change the released protocol, and add a public-key operation to each join. No fix was tried.
- **Bound.** The token's signature is never sent over UDP. The tunnel, WebTransport and HLS are inside TLS. `spillway secrets rotate ticket` limits what one key reveals.
- **Tests.** `TestUDPJoinHidesItsClaims` and `TestLaterTheftOfTheTicketKeyRevealsNoSessionSecret`, which are expected to fail.
