# Many addresses without a token can take all WebTransport connections (open)

- **Found by** a model that audited the limits.
- **How it shows.** 400 addresses with one connection each leave none of 400 to a viewer. Many addresses can likewise use up steering's media budget.
- **Why no server can do better.** A browser sends its token only after the handshake. Until then, 400 such addresses and 400 honest browsers send the same packets, and each address already has the smallest share, one connection.
  Closing the oldest connection without a session would move the same contest to the handshakes' rate, and is not built.
- **Bound.** A refused browser plays over HLS, and a join beyond the media budget starts one round trip later. One address, or a few, cannot do it (`TestFewAddressesLeaveConnectionsAndHandshakesToOthers`).
  The replacement of connection IDs has [its own bound](browser-transport.md).
- **Test.** `TestManyAddressesWithoutATokenLeaveAConnectionToAViewer`, which is expected to fail.
