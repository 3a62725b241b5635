# A sampled session log had partial histories for tokens without `sub`

- **Found by** a model that tested the operator's tools independently. 0.6.0 has the bug too.
- **Symptom.** With `session_log.sample: 50%`, 20 viewers with their own tokens moved between two edges three times. 18 of the 19 logged subjects lacked some of their 4 sessions. The manual promises a complete history or none.
- **Cause.** `sessionLog.addRecord` sampled a `token:HASH` subject by the random ID of each session, because such a token may be shared.
- **Fix.** It samples that subject by its hash, like any other.
- **Cost.** If a whole audience shares one token, a sample has all of its sessions or none, as it already had with `sub`.
- **Test.** `TestSessionLogSamplesAllOrNoneOfTheSessionsOfATokenWithoutSubject`.
