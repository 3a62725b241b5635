# Audio stopped or changed its language at a rendition change

- **Found by:** A model that tested the clients independently.
- **Symptom:** With two audio groups from ffmpeg, the gateway's audio playlist had status 404 after one file, and a track selected by name changed from Spanish to English.
- **Cause:** Both identified a track by its name, which ffmpeg makes different in each group.
- **Fix:** The gateway keeps the first name of the selected track. A name from another group selects the track with the same language and position.
- **Cost:** None.
- **Test:** `TestAudioThatIsNotMultiplexedKeepsOnePlaylistUnderAnyName`, `TestNameSelectsTheSameAudioInAnotherGroup`.
