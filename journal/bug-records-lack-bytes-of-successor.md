# The bill lacked the responses that a successor finished

## How it showed

A model that tested billing stopped an edge in the middle of a segment of 4 MB. The viewer got all of it, and the session records had 0.2 MB.

## Cause

There were two. The first test read the log too early: it took a successor without viewers for one that had written its record, which follows only after the session's idle timeout of 8 s.
With that wait, the records had 4.28 MB for the 4.12 MB of the body.

But the successor counted the bytes only if it admitted the viewer's session. It admits none if it is full, or if the last request is older than that timeout, as in a slow download.
It then finished the response, and the bytes were in no record. The same held for a response that an edge's next process finished.

## Fix

A connection already keeps the bytes that no session has claimed. If it has continued a response, it reports them at its end, and the edge writes one record with the end reason `not_admitted`.
A request that admits the viewer on that connection takes them instead. We did not open a session without a slot, because it would count in the figures of viewers and stalls.

We then removed the fix to see the test fail, and the sum of the records was still complete. An exiting edge counted the bytes in its socket's queue as sent, here 1.9 MB, which the successor now counted too.
The test had passed only because it summed before the second record. So an edge that exits after a handover no longer counts its unsent bytes, which its fenced kernel never sends.
Our first rule did that at every exit. A model that read it saw that in a restart, the kernel sends most of them before the next process counts. So a restart still billed twice what remained queued for that long.

The next process now begins its count behind the bytes that it finds unsent in the socket, so each byte belongs to the process that wrote it. An offset in the checkpoint would
also cover a crash, but changes a format. After a crash, the queued bytes are now lost with the rest of that process's last interval.

The raw segments with which a supervisor fills a client's holes stay uncounted. They repeat bytes that the former edge has sent.

## Test

`TestSessionRecordsCoverAResponseThatASuccessorFinishes` in `cmd/spillway` has both cases, and needs `-idle-machine`. It now waits for both records, and also rejects 10% too many bytes.
`TestSessionRecordsCoverAResponseOnceAcrossARestart` covers the restart on real processes, and `TestBytesThatAFormerProcessHasQueuedAreNotCountedAgain` the count.
