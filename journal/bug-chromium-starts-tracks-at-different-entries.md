# Chromium's own player started with its sound 2 s ahead

**Found by** a model that tested the stock players independently.

**Symptom.** On a path of 200 ms, 2 of 8 joins kept an offset of one segment between sound and picture, without a fault.

**Cause.** The player takes the last three files of each track's first playlist, and plays them from the same time. It loads the audio playlist two round trips after the video's, and an entry can be saved between them.
A live viewer's return after a long pause had the same race.

**Fix.** In both cases the audio playlist ends with the last entry that the video was listed.

A model that reviewed this fix suspected the other order, and a test confirmed it. If the video was one entry ahead before a long pause and the audio was reloaded first, the audio ended with entry 2 and the video with entry 11.
Either track now follows the other, but only once that has been reloaded since the pause.

**Cost.** None known. The CDN has no session, so the race remains there.

**Tests.** `TestChromiumStartsBothTracksAtTheSameEntry` and `TestChromiumThatReloadsItsAudioFirstReturnsBothTracksToTheSameEntry`.
