# Shaka Player's sound left the picture after an encoder's restart

**Found by** a model that tested the players independently.

**Symptom.** With separate audio, the sound was 2 to 6 s off the picture.

**Cause.** Dates were truncated to milliseconds and durations rounded, so in AAC a date plus its duration could miss the next date by 1 ms. Shaka Player then no longer finds its known segments,
and rebuilds the playlist at each reload. Each rebuild subtracted the jump of the dates at the discontinuity once more.

**Fix.** Edges and the gateway round the start and the end of each segment, and list their difference. The sound then stayed in step at 14 of 14 restarts.

**Cost.** A duration can differ from the encoder's by 1 ms. By the player's source, an encoder whose own dates do not add up can still cause the shift.

**Remaining.** Its subtitles can still vanish after a restart, above all in a replay (`shaka_loses_subtitles_after_encoder_outage`).

**Tests.** `TestDateAndDurationOfASegmentAddUpToTheNextDate`.
