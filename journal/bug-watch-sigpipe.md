# `watch --output -` died of SIGPIPE

- **Found by:** A model that tested the clients independently.
- **Symptom:** When the player closed the pipe, the exit status was 141, not the documented 1.
- **Cause:** By default, a Go program dies of a write to a broken standard output.
- **Fix:** `watch` ignores the signal, so the write returns an error.
- **Test:** `TestWatchFailsIfItsReaderClosesThePipe`.
