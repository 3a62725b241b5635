# A restart moved a lagging AES-128 rendition by one entry

- **Found by** a model that listed the manual's limits.
- **Symptom.** Without dates, a rendition that was always one segment late was saved in the wrong entries after the publisher's restart.
- **Cause.** The new process [related the playlists by their arrivals](opaque-position.md).
- **Fix.** The state has the exact time of each playlist's newest segment. It applies if the next playlist lists that path at about the saved time of arrival.
- **Cost.** None beyond the state's write.
- **Not possible.** A longer downtime is [covered](bug-backlog-after-outage-is-misplaced.md) if the renditions have equal numbers. A publisher with a new spool gets the same uploads from a lagging rendition as from one with shifted numbers. `TestLaggingEncryptedRenditionOfAJoinedStreamNeedsDates` shows that.
- **Test.** `TestLaggingEncryptedRenditionKeepsItsEntriesThroughARestart`.
