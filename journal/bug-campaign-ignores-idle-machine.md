# The campaign's `-idle-machine` had no effect

- **Found by** a model that tested the fix independently.
- **How it showed.** A new flag changed nothing in a run. `-idle-machine` was missing from the same list, so [CI still excused missed time bounds](bug-ci-passes-missed-time-bounds.md) on a saturated machine.
- **Cause.** The record is checked by a child process in new namespaces, which got only six listed flags.
- **Fix.** It gets all of them.
- **Cost.** None.
- **Test.** `TestChildProcessGetsTheIdleMachineFlag`
