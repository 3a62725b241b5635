# An open HLS session outlived its ticket key

- **Found by** a model that tested the access checks independently.
- **Symptom.** It still got segments 40 s after the key was retired.
- **Cause.** Only a session's first request opened the ticket.
- **Fix.** Every request does.
- **Cost.** One decryption per request; not measured.
- **Test.** `TestOpenSessionEndsWhenItsTicketKeyIsRetired`.
