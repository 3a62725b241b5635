# An expired start sequence played other content

- **Found by:** A model that tested the clients independently.
- **Symptom:** `sequence=20` before the replay window gave status 200 and segment 305.
- **Cause:** The edge cannot tell a requested start from a resumption, and announces both as expired.
- **Fix:** The viewer knows the difference. With `Selection.RequiresStart` it fails with `ErrOutsideWindow`. A change of tracks or a resumption still skips.
- **Cost:** None.
- **Test:** `TestExpiredStartSequenceFailsOnlyIfItIsRequired`.
