# The campaign asked the origin for filler that no entry had listed

- **Found by** a long campaign with service addresses (seed 40002), and traced by a model that read the checks.
- **Symptom.** All three replicas answered 410 for a file of one entry, in two readbacks. No replica had reported a lost file, and no disk had failed since the save.
- **Cause.** A publisher sent a candidate of filler, and a late rendition for it, in one batch. The origin merges those before it numbers the entry, and does not keep filler that no viewer can have seen. Both uploads are acknowledged, so the readback asked for that filler.
- **Evidence.** The record does not name the file. But without a lost file, a replica answers 410 only for a digest that its entry does not list, and that filler is the only such one. [An earlier run](audit-release.md#the-final-round) had the same uploads and status 503, which is what such a request got then. That it had the same cause is an inference.
- **Fix.** The readback accepts 410 only for filler whose media was being uploaded before the entry's acknowledgement. The same replica must serve that media, acknowledged or not, and no other replica may still serve the filler 30 s later, because each removes an unlisted file after 10 s. A model that reviewed the first version found that it required neither. The readback still needs all other filler, and the right bytes if the file is served. An error now names the file.
- **Test.** `TestReadbackMayMissOnlyFillerThatWasReplacedBeforeItsSave`.
