# Script players behind the gateway fail at an early dropout of late audio

**Found by** a model that tested the gateway's fixes for late fMP4 audio independently. Neither cause is traced, and no fix was tried.

- video.js stays frozen if the audio drops out after a replay's first audio file (`video_js_freezes_behind_gateway_at_dropout_of_late_audio`). It is a regression, probably of 780bb178, which gives it an audio playlist with gaps.
  That commit stays: without it, browsers failed or froze with late audio even if it had no dropout.
- hls.js's sound stays 4 to 8 s off after the fallback to multiplexed audio (`hls_js_shifts_sound_behind_gateway_after_join_before_dropout`). It did so before 780bb178 too.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
