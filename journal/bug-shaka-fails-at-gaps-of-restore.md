# A replay in Shaka Player fails at the gaps of a restore (the player's limit)

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** With MPEG-TS, separate audio and 20 s of gaps, 0 to 2 of 8 players reported error 1011 as critical. Some froze, or jumped to the live point. None failed without the restore.
- **Cause**, from the log of its debug build, in 4 failures of 24 players. Video and audio reach their gaps together, and each waits for a back-off of about 1 s with a random part.
  If the video's ends first, the player disables that rendition and forces a switch, also of the audio to itself, which closes the audio's segment index.
  If the audio's back-off ends before that playlist has been loaded again, its handler finds no segment after the gap, and the error is critical.
- **Wrong guess:** that the new variant lacks its index. A first control with 72 players had no failure; it did not establish this order.
- **Behind a plain server**, with two renditions and playlists that take 0.5 s, 5 of 8 players had the error, and 4 froze for good after a failed append.
- **Why it stays.** The window is one request for a playlist, so no server can close it. Only filler would avoid the gaps. The publisher makes that, and takes no part in a restore.
- **Test.** `shaka_replay_freezes_at_gaps_of_restore`, which is intermittent. `TestControlsOnPlainServer` runs it with `--plain-server`.
