# A takeover just after a splice lost trailing audio

- **Found by** a model that tested the fix for takeovers near a splice independently.
- **Symptom.** With audio 1 s behind its video, an encoder that failed one segment into an advertisement left 13 s of audio gaps. In the Go test, 0.5 s sufficed, and one advertisement also got another's audio.
- **Cause.** The takeover related the backup's tracks by their arrivals, so the last audio file before the splice counted as after it. The track then counted that splice again, and stayed one period ahead of its video.
- **Fix.** A file is also before the splice if its playlist lacks the splice, and its timestamps are over one segment ahead of the video's.
- **Cost.** None known.
- **Related.** [Audio that trails by more than a segment](bug-takeover-loses-trailing-audio.md).
- **Test.** `TestTakeoverNearASpliceLosesNoTrailingAudio`.
