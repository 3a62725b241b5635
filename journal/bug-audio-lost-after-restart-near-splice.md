# A restart near a splice lost audio

- **Found by** a model that tested ingest independently, and by `TestRandomBroadcasts`.
- **Symptom.** A publisher that missed the last audio before a splice, but not the last video, made gaps of the next 12 s of audio. A restored audio fragment before a splice was lost silently.
- **Cause.** Each track began a new process in whatever period the others had reached. A restored file had to wait for the next playlist, which came after the splice.
- **Fix.** The state has each track's position, from which all count the same splices. Without it, a track's first file is compared with the lead's last listed splice. A waiting file is stored with its playlist.
- **Cost.** The state is synced after every entry or backlog, and a playlist with each waiting file.
- **Failed attempts.** Continuing only the first rendition left the other tracks in the wrong period: 23 of 2,000 seeds with downtime failed. A saved time base that a second restart did not convert moved AES-128 renditions by two entries.
- **Test.** `TestAudioSurvivesARestartNearASplice`.
