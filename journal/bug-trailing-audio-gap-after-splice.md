# Audio that trails its video was a gap after each splice

- **Found by** a model that tested the fix independently.
- **Symptom.** With all audio 1 s late, Shaka Player froze for 7 s at each splice, and hls.js and the browser player skipped 2 to 4 s.
- **Cause.** The first entry after a splice listed missing audio as a gap at once, whereas any other entry defers it. Live playlists keep a gap that is filled later.
- **Fix.** A track whose last file has needed a [remainder entry](bug-late-audio-before-splice.md) defers its first file after the splice. All three players then showed every frame, in one run of three splices.
- **Cost.** None known. Native clients needed [a fix of their own](bug-watch-loses-late-audio-before-splice.md).
- **Test.** `TestTrailingAudioIsNoGapAfterASplice`.
