# SIGHUP ended a node that was starting

- **Found by** a model that read the code.
- **How it showed.** A node, or `spillway cluster`, that got SIGHUP in its first milliseconds died of it. `cluster` sent one if it was reloaded just then.
- **Cause.** The default action of SIGHUP ends a process, and the process had no handler yet.
- **Why the program cannot fix it.** A parent's call to start a child returns while the child is still in `execve`. A signal sent then is acted on before the program's first instruction.
  An earlier handler only shortens the period: package `earlysignal` installs one 1.5 ms after the runtime starts, against over 13 ms for a command (`GODEBUG=inittrace=1`, one run).
  The rest is `execve`, the runtime, and the packages that Go initializes before `os/signal`. Only the disposition that the process inherits covers it, and it must be "ignored": the Go runtime unblocks a blocked SIGHUP before `main`.
- **Fix.** Each parent that we ship prevents it. The package's unit starts `cluster` with SIGHUP ignored. No reload is lost, because a process reads its files after it has installed its handler.
  `cluster` holds a reload back until the node has closed an inherited pipe, which it does once it has its handler. It cannot pass the signal on as ignored without missing its own, so a SIGHUP
  that another program sends straight to a starting child costs one restart. The deployment guide tells another supervisor what to do, and `spillway reload` uses no signal.
- **Cost.** A node of an earlier version under a newer `cluster` gets no SIGHUP in its first 10 s, but afterward.
- **Tests.** `TestStartingNodeSurvivesSIGHUP`, `TestReloadWaitsForTheSignalHandlerOfAStartingNode`, `TestProcessThatStartsAsInTheUnitSurvivesSIGHUP`.
