# Shaka Player never ended a replay with an encoder's restart

**Found by** a model that tested the stock players independently.

**Symptom.** With separate audio, it showed the last picture and never reported the end.

**Cause.** Filler has whole audio frames, and overlapped the next encoder's audio by 3 ms, so the dates stepped back by that. The player takes the sum of the durations, 17 s, as the end.
It then moves each segment to its date, and waited for the audio from 16.997 s on.

**Fix.** The ended audio playlist of a script player, whose last durations are [already adjusted](presentation-model.md), shortens its second last segment by the sum of such steps.
The overlapping segment itself can be one that a delta update skips. Steps of half a segment or more in total stay as they are.

**Tests.** `TestShakaPlayerReachesTheEndOfMatchedPlaylists`, and the script `shaka_never_ends_hls_replay_with_encoder_restart`.
