# Paused HLS sessions counted as playing

- **Found by** a model that read the admission code.
- **Symptom.** The media time that the edge believes to be due, from which it decides to shed viewers, included paused sessions.
- **Cause.** `setPaused` changed a flag on which `playingCount` depends, outside the accounting. The count also drifted if the session became idle while paused.
- **Fix.** The change is accounted like every other.
- **Cost.** None.
- **Test.** `TestPausedSessionIsDueNoMedia`.
