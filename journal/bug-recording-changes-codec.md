# Recordings were undecodable after a change of codec or AAC configuration

- **Found by:** A model that tested the clients independently.
- **Symptom:** With H.264 low and H.265 high, 50 of 300 frames of `watch --output` decoded. With two AAC configurations, an MP4 file lost its audio after 2 s. The exit code was 0.
- **Cause:** The edge chose renditions without regard to codecs, and the writers compared no stream types, packet IDs or audio configurations.
- **Fix:** A recording, and the gateway when it converts, set `KeepsCodecs` in the Attach. The edge then passes over renditions that cannot continue the lowest one. The writers keep each stream on one packet ID, and return `ErrCodecChanged` for a change that still arrives.
- **Cost:** A recording of a mixed ladder has a lower quality. It fails if the encoder restarts with other codecs, or if an older edge ignores the flag.
- **Test:** `TestViewerThatKeepsCodecsGetsOnlyThoseOfTheLowestRendition`, `TestRenditionsThatContinueARecording`, `TestStreamsKeepTheirPacketIDsAndCodecs`, `TestFragmentWithAnotherAudioConfigurationIsAnError`.
