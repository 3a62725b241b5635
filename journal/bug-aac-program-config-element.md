# AAC with a program_config_element had no filler and no channel count

- **Found by** models that tested ingest independently, and tried other operators' published faults.
- **Symptom.** ffmpeg writes that element for 5.1(side), which is what a feed with AC-3 gives. A lost upload stayed a gap, each restart was a discontinuity, and manifests declared no channels.
  An MPD also declared 64 kbit/s for each channel, so AC-3 at 640 kbit/s had 384.
- **Cause.** Silence and the channel count knew only the numbered configurations.
- **Fix.** Both read the element. An MPD declares at least the bitrate in the initialization section.
- **Wrong guess.** Each segment was expected to have the element. In MPEG-TS, ffmpeg 5.1 writes it only into the first frame of the stream, and cannot itself decode the second segment alone.
  The element order cannot be read from a frame without decoding it, so the publisher keeps the last layout of each track.
- **Tests.** `TestFillerIsSilent`, `TestFillerHasTheChannelLayoutOfAnEarlierSegment` and `TestSurroundAudioHasItsChannelsAndBitrate`.
