# An older copy of the spool broadcast a waiting segment again

- **Found by** a fault campaign that restarted a publisher on a spool that was 6 s old.
- **Symptom.** An entry had the bytes of one that was saved three entries earlier, and gaps for saved time followed it.
- **Cause.** The file was in the copy's waiting directory. The publisher discarded only gaps for a time that it had saved.
- **Fix.** If the origin has a later entry of this publisher than the spool knows of, a restored segment from before that entry is discarded too.
- **Cost.** None known.
- **Test.** `TestOlderCopyOfTheSpoolRepeatsNoWaitingSegment`.
