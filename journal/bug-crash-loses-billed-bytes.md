# An edge's crash loses up to one interval of its session records (open)

- **Found by** the model that built the records.
- **How it shows.** With the default interval of a minute, a crash loses up to 59 s of a session's bytes.
- **Why it stays.** Bytes can be recorded only before or after they are sent. A record before them bills bytes that a crash prevents, and one after them is lost with the machine. A synced record for each segment would narrow the window,
  at 30 times the lines and a disk that an edge does not have. No fix was built.
- **Bound.** The bill errs in the viewer's favor, by at most `edge.session_log.interval`, which an operator can shorten.
- **Test.** `TestRecordsHaveTheBytesOfASessionUpToACrash` checks that bound, and is expected to fail for the rest.

## The bytes in a socket

A model that tested the fix of the double bill at a restart found that it costs bytes at a crash. The next process skips what the socket holds, which only a clean exit has counted.
With slow readers, a restart now bills 100% instead of 158%, and a crash 1% instead of 61%. The fix stays, because a restart is routine and overcharged the viewer. The loss is at most one socket queue for each connection.
A connection that lingers after its idle timeout is counted by no process after a crash: 23% of a download of 22 s was billed, against 97% with 0.6.0. Neither has a test of its own. A mark of the clean exit in the checkpoint would tell the cases apart, and is untried.
