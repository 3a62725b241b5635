# A machine that serves a share resets its backlog, although the others are a quorum

- **Found by** a model that tested the operator's fixes independently.
- **Symptom.** One of four edges is drained. The supervisor of a machine that has a share of its address, but is not the holder, pauses for 0.3 s and is killed. 21 and 23 of 400 connections were reset, and none with five machines.
  With five machines, four steering nodes and one machine stopped, 20 and 25 were reset. ffmpeg, mpv and GStreamer do not retry.
- **Cause.** On such a machine, `Duty.CanFailOver` counts only the holder and the claim's candidates. A drained owner and a witness vote, but are no candidates.
- **Origin.** [The rule that requires a quorum](bug-backlog-reset-ignores-quorum.md) caused it: a8242942 reset none. 293b9ee2 reset 19 in the second case.
- **Not fixed.** No fix was tried. A claim would have to name all voters that answer the holder, which changes the lease's messages. Undoing the rule would bring back connections that hang.
- **Test.** `TestServerOfAShareCanFailOverWithVotersThatAreNoCandidates` is the expected failure `share-server-resets-backlog`.
