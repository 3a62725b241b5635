# A shutdown between two late audio files lost the second

- **Found by** `TestRandomBroadcasts` with several faults per broadcast.
- **Symptom.** An entry had gaps for two audio files. One arrived before the publisher's restart, and the other stayed a gap although it arrived in time.
- **Cause.** The shutdown submitted the first file alone, and the origin fills a track once.
- **Fix.** A shutdown leaves such a file in the waiting directory, as a crash does. The next process restores it into its gap after any downtime. If it could not, because the disk has failed or the file was split, the shutdown still submits it.
- **Cost.** The file is saved only after the publisher's next start, like anything else that is spooled after the signal.
- **Test.** `TestShutdownBetweenTwoLateAudioFilesOfAnEntryLosesNeither`.
