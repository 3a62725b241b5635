# An observer of a viewer's packets can delay it (open)

- **Found by** a model that audited the protocol.
- **How it shows.** While symbols are forged, their parts fail the digest and are fetched again. The viewer plays no forged byte.
- **Cause.** A symbol's key belongs to its segment, so that an edge authenticates it once for all viewers. Any viewer of the channel has that key, and an observer also sees the session's address and ID.
  An overloaded steering node's refusal has no key, because it precedes the check of the token.
- **Why it stays.** A key for each session would have the edge authenticate every packet for every viewer, and changes the released protocol. It would not stop the delay either: whoever sees a viewer's packets and can send to it can fill its link. No fix was built.
- **Bound.** A viewer that cannot observe spoils only a few parts (`TestSymbolForgedByAnotherViewerCostsOnePart`). The tunnel, WebTransport and HLS are inside TLS.
- **Test.** `TestForgedSymbolsDoNotDelayAJoin`, which is expected to fail.
