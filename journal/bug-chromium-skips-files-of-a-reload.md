# Chromium's own player skipped the files of a long reload

A model that tested stock players independently found two symptoms. After a publisher's pause of 10 s, separate audio stayed 2 to 4 s off the picture in 12 of 12 players. With `dvr`, a viewer's pause of 25 s returned to the live point.

- **Cause.** Once the player has requested all that it knows, it takes only the last three new files of a reload, in each track by itself. Video and audio reload at different moments of a backlog, and so skipped different amounts.
- **Fix.** `limitReload` lets a reload add at most three files to what that track was listed. It applies to `dvr` and to separate audio. A live viewer whose pause outlasts its slot still returns to the live point.
- **Wrong guess.** At first, separate audio was limited only from a backlog of the publisher on. A model that tested this shifted the sound by pausing a shield or the edge, and by a drain. Afterwards, 9 of 9 players kept it in those cases (`TestChromiumWithSeparateAudioSkipsNothingAfterADelayOrAMove`).
- **Result.** The offset was 0 in 12 of 12 players: after publisher's pauses of 10 s in fMP4 and 40 s in MPEG-TS, and after viewers' pauses with and without `dvr`. With `dvr` the player skips 4 to 6 s, which is its buffer, as behind a plain web server.
- **Cost.** With separate audio it stays behind by the time that it has stalled. A CDN shares its playlists, so both symptoms remain there (`TestPulledPlaylistAddsNoMoreFilesThanChromiumTakes` is expected to fail).
- **Rejected.** The clock of a replay can pass an entry between the reloads of two tracks, and then adds four files to one. An equal jump of both tracks would need them to hold equal numbers of files.
- **Tests.** `TestRewindOfChromiumContinuesAfterItsLastListedEntryAfterAPause`, `TestChromiumWithSeparateAudioSkipsNothingOfABacklog`, and the scripts `chromium_sound_shifts_after_publisher_pause` and `chromium_with_dvr_returns_to_live_after_pause`.
