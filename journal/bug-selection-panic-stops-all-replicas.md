# A panic in one channel's selection would stop all replicas for good

- **Found by** a model that reviewed the design, by reading. No input is known that causes such a panic.
- **Symptom.** With a damaged selection, a clock step or an upload panics in `State.Apply`. Every replica applies that command, and again after each restart, so all channels stop until the program is repaired.
- **Cause.** The selection indexes slices by invariants between its sessions and the held uploads, and ran without a recovery.
- **Fix.** `recoverSelection` saves that channel's undecided candidates as missed media, which raises the alarm, and continues without sessions, as after a restore. The replicas log the stack.
  The panic is a function of the log, so all replicas recover alike. The publisher repeats the interrupted upload.
- **Rejected.** A check at each index: it would cover only the known ones. Skipping the command: the state is already partly changed, and the next clock step would panic again.
- **Cost.** A replica of an earlier release still stops at such a command.
- **Test.** `TestPanicOfASelectionKeepsItsMediaAndTheChannelContinues`.
