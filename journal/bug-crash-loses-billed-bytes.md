# An edge's crash loses up to one interval of its session records (open)

- **Found by** the model that built the records.
- **How it shows.** With the default interval of a minute, a crash loses up to 59 s of a session's bytes.
- **Why it stays.** Bytes can be recorded only before or after they are sent. A record before them bills bytes that a crash prevents, and one after them is lost with the machine. A synced record for each segment would narrow the window,
  at 30 times the lines and a disk that an edge does not have. No fix was built.
- **Bound.** The bill errs in the viewer's favor, by at most `edge.session_log.interval`, which an operator can shorten.
- **Test.** `TestRecordsHaveTheBytesOfASessionUpToACrash` checks that bound, and is expected to fail for the rest.

## The bytes in a socket

A model that tested the fix of the double bill at a restart found two regressions, with eight slow readers whose IP bytes a firewall rule counted.

- **The next process skipped what the socket holds,** which only a clean exit has counted. A crash billed 1% of a download, although 61% arrived after it.
  The file of checkpoints now ends with a table that exists from a process's start until its clean exit. It has each socket's offset at the last clean exit, and the next process skips only the bytes before that.
  - A mere flag would bill twice if a crash follows a restart while the socket still holds the older bytes.
  - The table marks the crash, and not the clean exit, because 0.6.0 counts at its exit and writes no mark.
- **A connection lingered after its idle timeout,** without a checkpoint, so after a crash no process counted its bytes: 23% of a download of 22 s was billed.
  The idle timeout now starts again while the socket has unsent bytes and the viewer has acknowledged some within 3 s. Such a viewer keeps its connection and its session until the response has arrived, instead of for at most 45 s.
  - Counting the unsent bytes at the close, as 0.6.0 did, was rejected: it bills a download in full that the viewer then abandons.

| Billed part of the received bytes | Before | After |
|---|---|---|
| Crash after 4 s, before the first record | 1% | 60 to 61% |
| Crash after 22 s, with records every 10 s | 23% | 99% |
| Restart | 100% | 100% |

- **Limits.** A connection with `Connection: close`, or one that has passed to net/http, still lingers, and a crash loses its socket queue.
  If a crash is followed by a downgrade to 0.6.0 and then an upgrade under the same supervisor, that upgrade bills the socket queues twice, as each restart of 0.6.0 does.
- **Tests.** `TestOnlyACleanExitAdvancesTheCountedOffsets`, `TestBytesThatACrashedProcessHasQueuedAreCounted`, `TestIdleTimeoutStartsAgainWhileTheTransportDrains` and `TestConnectionDrainsWhileItsViewerAcknowledges`.

## What remains

A model that tested these fixes independently found two more cases. [A second crash during one download](bug-second-crash-loses-continued-bytes.md) is fixed, and this one is open.

- **A download that is abandoned after a restart** was billed 204%. A clean exit counts the socket's queue in advance, and its record is final. The excess is at most that queue.
  Leaving the queue to the next process would lose it whenever none follows. Test: `TestDownloadThatIsAbandonedAfterACleanExitCountsOnlyItsSentBytes`.

### A failed attempt for the abandoned download

An edge knows whether its exit is a restart. In a trial build it then counted no queue in advance, and left the table as after a crash, so that the next process counted the queue.
Each cell has one run with a restart of about 100 ms.

| Billed part of the received bytes | Today | Trial |
|---|---|---|
| Four slow downloads that are abandoned 1 s after the restart | 280 to 974% | 98 to 100% |
| Four slow downloads that finish | 100% | 100% |
| Eight downloads at up to 5 to 24 Mbit/s | 100% | 86 to 98% |

Nobody counts what the kernel sends between the two processes, so the trial bills every fast download too low in order to correct the abandoned ones. It was rejected.
An exact fix passes each socket's counters at the exit to the next process, which changes the file of checkpoints. A lingering connection has no successor, and would still be counted in advance.
