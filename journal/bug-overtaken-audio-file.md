# An audio file that its successor had overtaken was lost

- **Found by** a model that tested ingest independently.
- **Symptom.** One audio file arrived 3.5 s late. It was named as not carried, and stayed a gap.
- **Cause.** Its gap shared an entry with its successor, and the origin fills only a track that has no bytes yet.
- **Fix.** The gap of a listed file gets an entry's track to itself, and the successor moves to the next entry. If the entry is short or the last, all its files are submitted as late ones. A late file now also fills the gaps of every group that names its playlist.
- **Cost.** After a lost audio file, the next one reaches live viewers one entry later. In a short or last entry it is only in the replay.
- **Failed attempt.** Always moving the successor added a gap to the video when a splice followed. `TestRandomBroadcasts` showed that in 2 of 200 seeds.
- **Test.** `TestLateAudioFileIsSavedAtAnyPosition`.
