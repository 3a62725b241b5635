# A restart turned late and repeated files into new entries

- **Found by** `TestRandomBroadcasts` with several faults per broadcast.
- **Symptom.** A retry that reached a restarted publisher was broadcast again. A late file was discarded, or became an entry out of order. A repeated subtitle file repeated its cues even without a restart.
- **Cause.** Recent uploads and open gaps were only in memory, and subtitles were not compared with recent uploads.
- **Fix.** The state has the digests of each track's last 32 files, and the entries of the last 30 s that have gaps. A shutdown also waits for an entry's audio, as it did for its renditions.
- **Cost.** About 2.5 KB of state per track.
- **Related.** [A shutdown between two late audio files](bug-late-audio-split-by-shutdown.md).
- **Test.** `TestLateAndRepeatedFilesKeepTheirEntriesThroughARestart`, `TestRandomBroadcasts`.
