# A few addresses could take all WebTransport connections

- **Found by** a model that audited the security of the protocol.
- **How it showed.** Four addresses took 400 of 400.
- **Cause.** An address's share was fixed, so a few shares made the whole.
- **Fix.** The share falls with the free connections and handshakes.
- **Cost.** None measured.
- **Test.** `TestFewAddressesLeaveConnectionsAndHandshakesToOthers`
