# A restore that follows a wipe ends every session again (open)

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** All three disks are lost, the replicas restart empty, and viewers join again. The restore of the backups then ends `watch` with "the requested start is outside the replay window", and ffmpeg with status 403, in 3 of 3 runs. No number is used twice, and later joins work.
- **Cause.** The restored log has another ID than the empty one, and every change of that ID ends all sessions.
- **Attempt.** A relay that returns to one of its `earlierTimelineIDs` did not call its reset handler. In one run, ffmpeg continued, but `watch` ended as before: a native viewer itself refuses an announcement with another `TimelineTag`. The CDN's URLs contain the ID too.
  The attempt is also unsafe. The restored log continues the numbers of the wiped one only if a shield that has followed both answers it, and an edge cannot tell that from the ID.
- **What a fix needs.** The feed would have to state which timeline a log continues, and edges would keep each session's earlier tag and CDN directory. That changes the feed's protocol.
- **Test.** `TestRestoreAfterAWipeResetsNoTimeline` is expected to fail.
