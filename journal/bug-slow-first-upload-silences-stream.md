# One slow or overtaken upload at the start silenced a stream

- **Found by** models that tested ingest independently, and by the replay below.
- **Symptom.** After a delay of 1 s in Shaka Packager's first audio upload, or a stall of 2.5 s in ffmpeg's first uploads, all accepted audio was absent, without an error.
  An early MPD that arrived 3 s late made up to 1,494 of 1,707 audio frames filler.

| Cause | Fix |
|---|---|
| A first playlist that follows a silence opens a session, because it can be a restart. The way back moved one track, after which both sessions shared a track and stayed apart. | `reuniteSessions` moves all tracks with their uploads, once the earlier session continues. |
| That session took a repeated video playlist as a new track. So did one that an overtaken first playlist had opened. | `findSession` prefers the session that has the track, unless the later one has media of the same tracks. |
| An overtaken MPD replaced its successor, and looked like a restart. | `isOvertakenBy` compares `publishTime` and the listed segments. Time alone fails, because Shaka Packager writes whole seconds. |
| An overtaken multivariant playlist removed the audio from the ladder. | It is ignored while the omitted tracks run. |
| The first MPDs were merged, so no session waited for an overtaken first segment. | The version with one segment is translated too. |
| A short first audio file occupied a whole gap, and the next was dropped. | Late files can share a gap. |

- **Rejected.** Letting a young session take every new track would also take a restarted encoder with other names under a reused ID.
- **Test.** `TestFaultInFirstUploadsLosesNoOtherMedia` replays six recordings of ffmpeg and Shaka Packager. Each of the first 20 uploads is lost, overtaken, or stalls its track or the encoder, by 1, 2.5 and 5 s.
  After the fixes for the reported symptoms, 52 of about 2,400 cases still lost media, which showed the other causes. `-record-pushes` makes new recordings.
- **Limit.** No entry can precede a stream's first or gain a rendition, so a first video segment can be unplaced. The test permits only that.
