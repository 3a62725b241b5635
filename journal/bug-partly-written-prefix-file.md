# A partly written prefix file was valid (partly open)

- **Found by** the model that built the client map.
- **Symptom.** A reload during an export moved the viewers of the missing prefixes away from their restricted region.
- **Cause.** Any first lines of a list are a list.
- **Fix.** The reader takes a read lease, which the kernel refuses while any process has the file open for writing. It waits 2 s for the writer, and then reports the file. Only root and the file's owner can take a lease, but `spillway reload` reads the file too.
- **Cost.** A node does not start while such a writer lasts.
- **Open.** An export that has died leaves the same bytes as a list that the operator has shortened, so no reader can refuse only the first. Requiring an end marker or a final line feed would refuse files that 0.6.0 accepts.
  The affected viewers fail over, and return after the next reload.
- **Tests.** `TestPrefixFileIsNotReadWhileItIsWritten`, and `TestPrefixFileOfAFailedExportIsRejected`, which is expected to fail.
