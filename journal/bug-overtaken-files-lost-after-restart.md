# A restarted publisher discarded late files that a later one had overtaken

- **Found by** a model that tested the core independently.
- **Symptom.** A rendition's first three files after a restart arrived after its fourth. Two got status 200 and stayed gaps, without an error. Audio was lost too, if it was encrypted or preceded a splice.
- **Cause.** `resumeTrack` measured the downtime up to each track's own first file. For a late track it seemed too long, so the overtaken files were not recorded as missed, and counted as a standby encoder's.
- **Fix.** The downtime ends with the process's first slot, for every track whose playlist accounts for the elapsed time. After a long downtime, a track that joins the timeline records the listed files that it has overtaken. If they contain a discontinuity, it continues from the lead track's oldest slot, provided that both have had the same numbers.
- **Cost.** None.
- **Test.** `TestOvertakenFilesAreSavedAfterARestart`.
