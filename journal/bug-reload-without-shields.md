# A reload accepted a file without shields

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** `reload` exited with 0 and the stream stopped. `restart` then stopped an edge that could not start.
- **Cause.** Only the start of an edge required a shield.
- **Fix.** `Config.CheckShields` runs at a reload, before a stop, at a SIGHUP of `cluster`, and in `spillway config`. It is not in `Validate`, so such a file still serves a replica or publisher.
- **Cost.** None.
- **Test.** `TestReloadAndStopRefuseAChangeThatBreaksTheNode`
