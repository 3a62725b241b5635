# `restart` kept the old version behind a symbolic link

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** After an upgrade that changed a link to the executable, `restart` exited with 0, and all nine nodes ran the old version.
- **Cause.** `cluster` started its nodes from `os.Executable`, which resolves links.
- **Fix.** It uses the path by which it was started, if that leads to the running program.
- **Cost.** None.
- **Test.** `TestClusterStartsNodesThroughItsOwnSymbolicLink`
