# A wrong ingest token got status 401

- **Found by** a model that compared ingest with DASH-IF's Live Media Ingest.
- **Symptom and cause.** That specification tells an encoder by status 403 to try again with new credentials. Every request without the right token got 401.
- **Fix.** An upload with a wrong token gets 403. One without any still gets the challenge for Basic authentication.
- **Test.** The table of refused requests in `ingest/server_test.go`.
