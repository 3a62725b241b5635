# A partly written prefix file is valid (open)

- **Found by** the model that built the client map.
- **Symptom.** A reload during an export moves the viewers of the missing prefixes away from their restricted region. They fail over, and return after the next reload.
- **Cause.** Any first lines of a list are a list.
- **Failed attempt.** The reader took a read lease, which the kernel refuses while any process has the file open for writing. A model that tested it independently left `exporter | tee -a` open on a complete file.
  A crashed edge and a steering node then exited at each restart, and the edge's viewer got 0 segments in 20 s instead of 10. A network file system may also refuse every lease, which was not tested. That is worse than the bug, so it was reverted.
- **Why it stays open.** An open writer does not prove that the list is incomplete, and an export that has died leaves the same bytes as a list that the operator has shortened. Requiring an end marker or a final line feed would refuse files that 0.6.0 accepts.
- **Tests.** `TestIdleWriterOfAPrefixFileDoesNotPreventAStart`. `TestPrefixFileIsNotReloadedWhileItIsWritten` and `TestPrefixFileOfAFailedExportIsRejected` are expected to fail.
