# Behind the gateway, Shaka Player ended a long cue early

**Found by** a model that tested the clients independently.

**Symptom.** A live cue of 7 s disappeared after 3.1 to 5.8 s. From an edge it stayed.

**Cause.** Before it appends a file, Shaka Player evicts every cue that overlaps the time before the playlist's start, even one that is still showing. The gateway lists four segments.

**Fix.** A browser gets each cue that is longer than a segment again in the following files, so that the append restores it. Players ignore a repeat with the same times.
Shaka Player, hls.js and video.js each showed cues of 7, 4.5 and 1 s once, and until their end.

**Not built.** A longer playlist lets a player stay beyond the lag limit. Cues that are cut at each segment's end would no longer have the encoder's times.

**Remaining.** After a change of rendition, hls.js would show a repeat twice, and the gateway cannot tell it from Shaka Player (`shaka-ends-cue-after-rendition-change`). Under another timestamp map, a repeat's times would round differently.

**Test.** `TestBrowserGetsALongLiveCueUntilItHasPassedItsEnd`
