# SIGHUP ended a node that was starting

- **Found by** a model that read the code.
- **How it showed.** A node that got SIGHUP in its first milliseconds died of it. `spillway cluster` sent one if it was reloaded just then.
- **Cause.** The default action of SIGHUP ends a process, and the node had no handler yet.
- **Fix.** `cluster` holds a reload back until the node has closed an inherited pipe, which it does once it has its handler. This stays open for a signal that someone else sends: the kernel delivers it before the first instruction of the program, so only the parent can prevent it, for example with `nohup`. The node has served nothing by then, and `spillway reload` uses no signal.
- **Cost.** A node of an earlier version under a newer `cluster` gets no SIGHUP in its first 10 s, but afterward.
- **Test.** `TestReloadWaitsForTheSignalHandlerOfAStartingNode`. `TestStartingNodeSurvivesSIGHUP` shows the open part.
