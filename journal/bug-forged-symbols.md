# One viewer could stall another with forged symbols

- **Found by** a model that audited the security of the protocol.
- **How it showed.** In a simulation, a forged copy before each symbol stopped the victim.
- **Cause.** All viewers of a segment have its key, and a symbol carried nothing that only its receiver knows.
- **Fix.** After a viewer's second report of a corrupt part, the edge puts the session ID before each symbol, and the viewer then ignores symbols without it. Switching at the first report made one bad symbol cost more than one part.
- **Cost.** Such a session costs 9 bytes and a copy per symbol. An older viewer or edge works as before, unprotected. An observer of the session ID can still forge symbols.
- **Test.** `TestSymbolsForgedByAnotherViewerCauseNoStall`
