# A URL that an MPD had listed became 404 when late audio replaced filler

- **Found by** a model that tested the clients independently.
- **Symptom.** The audio's uploads stalled for 7 s and caught up. One listed audio URL answered 404 two seconds later, and dash.js reported an error and froze for 1.4 s.
- **Cause.** A DASH segment's name is its decode time. Filler and the late file can begin at different audio frames, and the edge compared a name only with the entry's present files.
- **Fix.** A name that matches none of those is compared with the replaced filler, which the origin retains for HLS, and gets that filler. The late file would not have the decode time that the player was listed. Video follows the same rule.
- **Cost.** A name that is not found is searched twice among 17 entries.
- **Tests.** `TestDASHFillerKeepsItsURLAfterLateMedia`, and the script `dash_audio_url_disappears_after_late_audio`.
