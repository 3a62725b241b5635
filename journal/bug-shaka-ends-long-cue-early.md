# Behind the gateway, Shaka Player ends a long cue early

**Found by** a model that tested the clients independently. **It is open.**

**Symptom.** A live cue of 7 s disappeared after 3.1 to 3.2 s. From an edge it stayed.

**Cause.** By its source, Shaka Player evicts every cue that overlaps the time before the playlist's start, even one that is still showing. The gateway lists four segments.

**Fix.** None was tried. A longer playlist lets a player stay beyond the lag limit. Cues that are cut at each segment's end would no longer have the encoder's times.

**Test.** `shaka_ends_long_cue_early_behind_gateway`
