# CMAF ingest dropped audio that had its own fragments

- **Found by** a model that tested ingest independently.
- **Symptom.** With ffmpeg's `separate_moof` or GStreamer's `mp4mux`, 564 of 564 audio frames were absent after status 200.
- **Cause.** The segment was cut after the video's fragment, and another track's fragment was discarded while no segment was open.
- **Fix.** A segment waits until each audio track reaches its end. A fragment that finds no open segment is stored with the track's state, and joins the next.
  Each track's times tell a repeat from new audio.
- **Rejected.** Cutting only at the next keyframe's `moof` would delay each entry by a GOP. Moving all such audio to the next segment would lose the last.
- **Cost.** If such audio pauses, its segments leave one video fragment later. The track's state has a new optional field.
- **Tests.** `TestCMAFAudioInItsOwnFragmentsIsCarried`, `TestCMAFAudioInItsOwnRequestsSurvivesRetriesCrashesAndARestart`.
