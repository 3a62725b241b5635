# An edge's crash loses up to one interval of its session records (open)

- **Found by** the model that built the records.
- **How it shows.** With the default interval of a minute, a crash loses up to 59 s of a session's bytes.
- **Why it stays.** Bytes can be recorded only before or after they are sent. A record before them bills bytes that a crash prevents, and one after them is lost with the machine. A synced record for each segment would narrow the window,
  at 30 times the lines and a disk that an edge does not have. No fix was built.
- **Bound.** The bill errs in the viewer's favor, by at most `edge.session_log.interval`, which an operator can shorten.
- **Test.** `TestRecordsHaveTheBytesOfASessionUpToACrash` checks that bound, and is expected to fail for the rest.
