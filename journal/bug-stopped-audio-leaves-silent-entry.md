# One entry had no sound before a standby replaced stopped audio

- **Found by** the model that wrote [the takeover for stopped tracks](stopped-tracks.md), as its cost.
- **Symptom.** The primary's separate audio stops. Its next pictures went on air without sound, although the standby's were saved with sound. Those then repeated, or with shared timestamps were only missed media.
  The same followed a crash of the encoder between its video and its audio.
- **Cause.** At the rendition deadline, ingest cannot know whether audio is late or has stopped. It defers the track to the next entry, and only that entry reports the stop. The origin had appended the first by then.

| Option | Result |
|---|---|
| Take over when a candidate has fewer audio tracks than its predecessor | Built first, and changed nothing: a deferred track counts as present. |
| Take over at once when the audio lags | Not built. One late file would cause a discontinuity and a repeat. |
| Hold every candidate whose audio lags | Not built. With audio files that are longer than the video's, saves would come in bursts. |
| **Hold the first such candidate in 30 s until its successor arrives (chosen)** | If the successor reports the stop, or the encoder falls silent, the standby replaces both. Otherwise both are appended. |

- **Cost.** Beside a live standby that has the audio, an entry with late audio is saved up to one segment later, at most once in 30 s. Its sound is in the next entry, so players could not play it earlier. The rule has command version 8.
- **Limit.** If the audio has lagged within the last 30 s, a stop still leaves the entries without sound that precede its report.
- **Tests.** `internal/origin/timeline/stopped_audio_test.go`, and through ingest `TestBackupReplacesAnEncoderWithAStoppedTrack`, which now permits no gap in the audio.
