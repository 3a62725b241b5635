# A DASH push without a timeline did not end

- **Found by** a model that tested ingest independently, with ffmpeg's `-use_timeline 0`. ffmpeg does not wait for responses, so its last uploads arrive in any order.
- **Symptom.** In 2 runs the stream had not ended 45 s and 60 s after its static MPD.
- **Cause.** Each upload became a playlist without `EXT-X-ENDLIST`. A video segment that followed the static MPD, or was listed together with it, therefore cancelled the end.
- **Fix.** A segment that extends an ended playlist keeps the end, while the MPD is static or for 1 s after it was. The segments of a restarted encoder begin with lower numbers, and don't get it.
- **Tests.** `TestPushWithoutATimelineEndsInAnyOrderOfItsLastUploads`, in which 8 of 10 cases failed before, and `TestEncoderThatContinuesAfterItsStaticMPDDoesNotEnd`. The rare failure with ffmpeg was not repeated, so this cause is inferred for it.
- **A second bug** in the same pushes [lost the last audio file](bug-audio-beyond-last-entry.md).
- **Wrong guess.** The static MPD was taken for the cause of that loss, and holding back the audio's end for its fix. The frame is lost as well if the file precedes the static MPD: on a loaded machine, ffmpeg lost it without any delay in 8 of 9 pushes before this fix, and in 7 of 9 after it. Without a timeline nothing marks the last video segment, so its entry does not wait, and the assembler makes no remainder entry for audio beyond the video.
