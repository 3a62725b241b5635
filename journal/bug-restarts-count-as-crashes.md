# Requested restarts counted as a crash loop

A model that reviewed the open bugs reported this. The supervisor doubled its delay after every exit within 10 s of a start, including those of `spillway restart`.
From the sixth in a row the delay was 3.2 s, which exceeds the time for which it keeps the viewer port and the connections.

A node exits with status 0 only on request, so such an exit now resets the delay to 100 ms. It is not 0, so that no program can make the supervisor spin.
`TestRestartDelayDoublesInACrashLoopAndResetsAfterAStableRun` got 5 s without the change.
