# Behind the gateway, Shaka Player ended a long cue early

**Found by** a model that tested the clients independently.

**Symptom.** A live cue of 7 s disappeared after 3.1 to 5.8 s. From an edge it stayed.

**Cause.** Before it appends a file, Shaka Player evicts every cue that overlaps the time before the playlist's start, even one that is still showing. The gateway lists four segments.

| Option | Outcome |
|---|---|
| A longer playlist | Not built. It lets a player stay beyond the lag limit. |
| Repeat the cue in the following files | It worked, except under another timestamp map, and after a change of rendition, where hls.js shows a repeat twice. |
| The same with an identifier for each cue | hls.js still showed it twice, because it adds the discontinuity number to an identifier. |
| Cut the cue at each segment's end | Not built. It needs the video's timestamps, which AES-128 hides. |
| **Divide the cue into pieces of 2 s within its own file** | Shaka Player evicts only pieces that have ended. It needs no state. |

**Test.** `TestBrowserGetsALongLiveCueInPieces` and `shaka_ends_long_cue_early_behind_gateway`
