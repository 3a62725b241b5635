# Shaka Player reports error 1011 if its variant changes near a gap (open)

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** 2 to 4 of 8 players whose page changes the rendition and language reported it as critical after a publisher's restart. The lasting freeze of [one upgrade](bug-shaka-fails-at-newest-gap.md) did not repeat.
- **Cause.** Not traced. No fix has been tried.
- **Test.** `shaka_fails_at_variant_change_near_gap`, expected to fail.
