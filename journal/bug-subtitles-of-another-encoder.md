# Subtitles of a standby or an earlier encoder went on air

- **Found by** a model that tested ingest independently.
- **Symptom.** 14 of 14 cues came twice. After a restart, the old process's first cues were shown again.
- **Cause.** All text passed the switcher, so sent cues had to be offered again at each takeover.
- **Fix.** `text_source.go` assigns a file to an encoder by its cues' times and its number, and holds a standby's. One cue still came twice until the first file of a new playlist waited 250 ms for its video.
- **Cost.** None.
- **Test.** `TestSubtitlesAreThoseOfTheEncoderOnAir`.
