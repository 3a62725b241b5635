# Audio that passed a splice first put two renditions into different periods

- **Found by** a model that fixed a pull's failover, with mock origins and a real publisher on busy cores.
- **Symptom.** A pull had an outage, during which an advertisement's end left the playlist. The backlog had another advertisement. In 8 of 160 channels, the audio and one rendition became filler for over 10 segments.
  The rendition's files were kept as unplaced. Dates made no difference.
- **Cause.** The audio recovered first and passed the second advertisement, which raised the sequencer's period. The first rendition then opened a slot in the earlier period, correctly.
  The second rendition had skipped segments and began near that slot, which is the rule for a track that has missed a period. That rule gave it the sequencer's period instead of the slot's.
  It opened slots in the later period, so the other tracks' segments were too late for them.
- **Fix.** Such a track takes the period of the last slot, whose timestamps it has matched. The two periods differ only while a track that opens no slots is ahead. No format or delay changes.
- **Test.** `TestPullKeepsAllTracksIfAudioPassesASpliceOfItsBacklogFirst`. Without the fix, 8 of its 18 cases lose 14 to 17 more segments in two tracks.
  A delay of the video playlists alone does not show the bug: one rendition then passes the splice before the other begins, so the video segments must be slow too.
