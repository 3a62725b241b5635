# A captured Attach is amplified

- **Found by** a model that audited the access checks.
- **How it shows.** An edge sends up to 328 kB to a silent address for one replayed datagram.
- **Cause.** An unused ticket that is under 5 s old proves its address, which saves a round trip at every join.
- **Why it is open.** The attacker must see the victim's traffic, and each of three edges accepts the ticket once, for that address only. The only fix is a challenge before every first transfer. It would slow every join, and would stop only observers without a token: one with any token can join in the victim's name and answer the challenge. This is from reasoning; no fix was built.
- **Remedy.** None is built in; filter forged source addresses upstream.
- **Test.** `TestCapturedAttachStaysWithinTheAmplificationLimit`, which is expected to fail.
