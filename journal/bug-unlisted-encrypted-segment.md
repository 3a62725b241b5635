# An encrypted segment that no playlist lists is discarded (open)

- **Found by** the model that fixed this for clear segments.
- **Symptom.** If an encoder fails between an encrypted segment and its playlist, that accepted segment is discarded with an error.
- **Why it stays.** Only the playlist has its key and IV, and with AES-128 its duration. The key can rotate at any segment, and Spillway cannot check a guess.
- **Test.** `TestKnownIssues/unlisted-encrypted-segment`.
