# A renewed token extended a session without its `max_sessions`

- **Found by** a model that tested the rights independently.
- **Symptom.** Three sessions with a limit of 3 renewed with tokens whose limit was 1. All three played 40 s after the first tokens had ended.
- **Cause.** The ledger copied the limit at the admission. HLS and UDP each had their own renewal, which changed only the end.
- **Fix.** Both call `Ledger.RenewSession`, which takes the end and the limit from the same ticket: the one that ends last. Taking the limit of the latest renewal instead would let a short token with a high limit lend it to a long one.
  Steering also seals a new ticket if only the limit differs, and the counting node uses the limit of a ticket's newest record.
- **The same mistake elsewhere.** A renewed token without `sub` has another subject, so the verdict did not match the renewed ticket, which was admitted again. The verdict now names both.
- **Tests.** `TestSessionHasTheLimitOfTheTokenThatKeepsItOpen`, `TestRenewedLimitOutlastsAPause`, `TestEveryDenialEndsEveryPathAndSparesTheHonestViewer`, and the script `renewed_token_limit_is_not_applied`.
