# An encrypted segment that no playlist lists is discarded (a limit)

- **Found by** the model that fixed this for clear segments.
- **Symptom.** If an encoder fails between an encrypted segment and its playlist, that accepted segment is discarded with an error.
- **Why it stays.** Only the playlist has its key and IV, and with AES-128 its duration. The key can rotate at any segment, and Spillway cannot check a guess.
- **Failed attempt.** Predicting its listing, as for a clear segment, failed with `segment duration must be positive`: AES-128 hides the timestamps. The usual duration and the previous key would both be guesses.
  Until the playlist arrives, an encoder that has rotated its key has sent the same requests as one that has not, apart from ciphertext. The guess would then turn a reported loss into an undecodable segment without an error.
- **Test.** `TestSegmentWithoutAnEntryIsKeptAndNamed`.
