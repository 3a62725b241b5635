# `revoke` succeeded and revoked nobody, and three paths skipped a token's limits

- **Found by** a model that tested rights independently, and one that tried files as operators type them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `revoke CDN_URL`, `SUBJECT # comment` and `SUBJECT,` exited with 0, and the thief played on. | Any printable text was a subject. The pattern of a ticket's URL missed the dots of a signed one, and applied only to long texts. | They are refused, and the error names the quoted form. | `TestTextThatWouldRevokeNobodyIsRefused` |
| After `revoke --for 1s`, 10 of 20 sessions played on. | The expiry is rounded down, and an edge evicts once a second. | A revocation lasts at least 6 s. Refusing the value would have broken scripts. | `TestRevocationEndsOnlyItsSubjectAndSurvivesRestarts` |
| A revoked backend token still placed viewers. | Only the viewer's token was checked. | The backend's passes the same check, with its own address. | `TestPlacementChecksTheRightsOfTheBackend` |
| A token for the viewer's new network returned the old ticket, which the edge denied. | A ticket was sealed again only for a later end. | Also for other prefixes. | `TestContinuedSessionGetsTheClientPrefixesOfItsNewToken` |
| Six players of the audio alone shared a token with `max_sessions` 1. | Only video counted as activity. | Audio counts too. | `TestSessionThatTakesOnlyAudioCountsTowardItsLimit` |
| A prefix list with only carriage returns lost all after its first comment. | It was one line. | It is refused, with the cause. | `TestBadPrefixFileIsRejected` |
