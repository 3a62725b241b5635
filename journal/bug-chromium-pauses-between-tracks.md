# Chromium's own player fails after a pause between its two tracks (open)

**Found by** a model that tested the stock players independently.

**Symptom.** With separate audio on a path of 200 ms, about 2 of 5 players ended with `DEMUXER_ERROR_COULD_NOT_PARSE` after a viewer's pause of 16 s.

**Cause,** from the player's source and its requests. It appends each track without regard to timestamps, and at a resumption discards its buffers and its queues, loads one file of each track, and seeks to the start of the audio.
If the pause has begun after its request for an entry's video and before that for the audio, the video then starts one file later than the audio. It crosses such a gap only if that is under 2 s, and otherwise fails.
If it survives, or if only one track had a listed file that it had not requested, the sound is off by one file. The interval is two round trips in each segment's duration.

**Wrong guess: a regression.** With the pause triggered by a request instead of a time, the last release failed in both live players that were paused in that interval, and in none of the two outside it. With the fix of
[the start](bug-chromium-starts-tracks-at-different-entries.md), 4 of 4 failed in one run, and in another none of 8 failed and 5 shifted their sound.

| Option | Why it was not built |
|---|---|
| List the video of an entry only after the audio | A resumption needs a new entry in its first reload, which is that of the video, and no request shows a resumption. |
| List one track so that it skips what the other has lost | That corrects the sound. The position of each append is the player's own, so the gap and the failure stay. |

It was not compared with a plain web server.

**Test.** `chromium_fails_after_pause_between_tracks` is expected to fail.
