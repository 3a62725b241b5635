# A crash in a restarted encoder's first segment stops fMP4 (a limit)

- **Found by** a model that tested the ingest fixes independently.
- **Symptom.** Without `-hls_fmp4_init_resend`, nothing more is saved until the encoder restarts. `error_count` was still 0 after 16 s.
- **Cause.** ffmpeg opens the only upload of its initialization section at its start, and completes it with the first segment. The publisher's crash loses it.
  Since 23f689e, the previous encoder's is refused, because it could make the stream undecodable.
- **Fixed part.** The error, which tells the operator to restart the encoder, appears 1 s after the first such segment instead of 30 s.
- **Failed attempt.** Reusing the stored section when the declared variants and the options in x264's SEI message are unchanged carried an unchanged ffmpeg.
  It also saved the old section, without an error, after a restart with `-ar 44100`, `-ac 2`, `-aspect 4:3` or `-color_primaries bt2020 -color_trc smpte2084`.
- **Why no reuse is safe.** Two runs of ffmpeg that differ in that color description write byte-identical segments and playlists. Only the lost section tells them apart.
- **Limit.** The [guide](../docs/guides/ingest.md) names the remedy. On a channel's first start there is no earlier section, and the segments lack the parameter sets.
- **Test.** `TestCrashDuringTheOnlyUploadOfAnInitSection` is an expected failure.
