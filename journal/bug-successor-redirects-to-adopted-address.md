# A full successor redirected players to the address that it had adopted

- **Found by** a model that tested takeovers onto nearly full edges. It showed on 0.6.0 too.
- **Symptom.** In 5 of 10 runs, 10 to 32 players got up to 90 redirects in a row, and some stopped. It needed a takeover within about 1 s.
- **Cause.** The dead edge's last poll still showed room, so the successor chose it, and received the redirected request again.
- **Fix.** A redirect on an adopted address skips the edge whose host the request names.
- **Test.** `TestSuccessorRedirectsNoViewerToTheAddressThatItHasAdopted`.
