# The last audio file was lost silently if it began at the end of the video (partly open)

- **Found by** a model that tested ingest independently, with ffmpeg's `-use_timeline 0`.
- **Symptom.** ffmpeg's last audio file, which has one frame, got status 200 and was in no entry, not in `unplaced` and not named.
- **Cause.** An entry that is known to be the last takes all audio. Without a timeline nothing marks it, so it leaves at once, and a remainder takes only files that begin during the video. A file of up to 400 ms was not named.
- **Fixed part.** At the end of a stream, audio of any duration that is in no entry is named in the publisher's log and in `spillway status`.
- **Failed attempt.** The final remainder took a file that begins within 400 ms of the video's end. The replay then had all 564 audio packets.
  But hls.js loaded the file, stalled at 12 of 12 s and never reported the end, in 3 of 3 replays, against none of 4 without the file. That is worse than losing 11 ms of sound after the last picture, so the attempt was undone.
- **A bug that this showed.** hls.js does the same if the file arrives in time for the last entry (4 of 4), where Shaka Player, video.js, dash.js and Chromium end. A last file of two frames did not stall it.
  This is fixed: a last fMP4 file of under 100 ms is now appended to its predecessor in the same entry, so no playlist lists it (`TestLastAudioFileOfOneFrameJoinsItsPredecessor`).
- **Not built.** Joining a later file with its predecessor, whose bytes have been served, would need every entry of such a push to wait for a further file, which delays the whole stream for its last frame.
- **Tests.** `TestAudioFileBeyondTheVideoIsCarriedAfterTheLastEntry` requires the name, and expects the loss. `hls_js_never_ends_after_one_frame_audio_file.py` plays the joined file.
