# A browser's HLS session did not follow its tokens

- **Found by:** A model that tested the browser player independently.
- **Symptom:** A renewed token did not extend the session. An expired one ended a valid session at the start of the next stream.
- **Cause:** The route kept its first ticket, and steering required an unexpired token even to describe a session's stream.
- **Fix:** A join that continues a session accepts an expired token with a valid signature, and seals the ticket again for a later token of the same subject. Edges find sessions by the ticket's identity instead of its text. After a denial of an expired token, the player returns to its latest ticket.
- **Cost:** One join per renewal near a session's end. An edge of an earlier version counts an extended ticket as a new viewer.
- **Test:** `web/test/tokens.test.js`, `TestJoinThatContinuesASessionExtendsItsTicket`, `TestExtendedTicketKeepsItsSession`.
