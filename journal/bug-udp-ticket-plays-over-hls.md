# A native viewer's ticket played over HLS for ever

- **Found by** a model that read the code of rights, and shown by another.
- **How it showed.** A viewer appended an expiry of its own choice to its UDP ticket, and got every segment over HLS 30 days after its token had expired.
- **Cause.** The expiry in an HLS URL has a tag under the ticket's secret. An HLS viewer never learns that secret, but a native viewer derives its own.
- **Fix.** A ticket whose secret the viewer knows is sealed with a flag, and HLS refuses it. The expiry in the URL can also no longer exceed the sealed end of the session,
  which bounds the tickets that were issued without the flag.
- **Options.** A tag under a server's key is the plainer design, but it would refuse every HLS viewer's URL during an upgrade. A new ticket version would do the same to native viewers.
  The flag is the top bit of the sealed reason, so the ticket has the same length, and an older edge keeps it when it seals the ticket again.
- **Cost.** During an upgrade, an older edge takes a native viewer's rebalancing move for a join, which changes only how soon it may ask that viewer to move again.
- **Tests.** `TestTicketOfANativeViewerIsInvalidOverHLS`, `TestTicketExpiryCannotExceedTheSealedSessionEnd`.
