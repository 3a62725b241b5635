# A crash in a restarted encoder's first segment stops fMP4 (open)

- **Found by** a model that tested the ingest fixes independently.
- **Symptom.** Without `-hls_fmp4_init_resend`, nothing more is saved, and `error_count` is still 0 after 16 s.
- **Cause.** The publisher's crash loses ffmpeg's only upload of the initialization section. Since 23f689e, the previous encoder's is refused, because it could make the stream undecodable.
- **Attempt.** Reusing that section when the declared variants and the options in x264's SEI message are unchanged worked with real ffmpeg.
  It is not included: it changes the stored state, its randomized test did not finish, and a hardware encoder's changed preset would get the wrong section again.
- **Test.** `crash_in_first_segment_stops_fmp4` in `test/cases`, which is expected to fail.
