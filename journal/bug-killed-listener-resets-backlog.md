# A killed machine's listener reset the connections in its backlog

CI found this: `players_stop_at_reset_in_fmp4_segment` failed once, and its report did not name the player.

## How it showed

Twelve runs of that trial passed. With four instances each of VLC, mpv and GStreamer, whose joins were 150 ms apart, one mpv stopped for good in 2 of 16 runs.
Both captures show the same packets, 15 to 20 ms after the supervisor's kill:

1. The kernel closes the player's idle connection, so its next request fails, and it connects again.
2. The listener is still open, so the kernel accepts that connection.
3. Under 1 ms later the listener closes, and the kernel resets its backlog.

libavformat does not retry on a new connection. It gave up its audio playlist, and mpv exited when its buffer was empty.
Any connection that arrives between the signal and the listener's close has the same fate.

## Options

| Option | Result |
|---|---|
| Give the listener the priority that withholds a close | Rejected on paper: the listener's priority would reach every connection or none. |
| Close the listener first | Rejected on paper: the kernel's order at an exit is no interface, and the backlog exists from the signal on. |
| Drop every reset of a connection without a response | Rejected on paper: a client that a live edge refuses, or whose edge crashes, would wait for its timeout. |
| Drop such a reset only if no process has accepted the socket | Chosen. Only an accepted socket has a user, which nftables can test. |

The connection then looks like one that [a paused machine has accepted](unanswered-connections.md), and a successor answers its ClientHello.
The rule runs only for resets.

A model that tested this fix found that, in a region of two machines, 2 to 11 of 600 connections then hung at each stop, because nobody could take over.
The rule now needs [a quorum of other machines](bug-backlog-reset-ignores-quorum.md). If all supervisors are killed together, such a connection still waits for its client's timeout.

## Tests

`TestTakeoverContinuesConnectionsInTheBacklogOfAKilledMachine` fails without the rule. With it, none of 24 runs of the same twelve players had a stop.

A kill between a connection's acceptance and its first response still resets it, which `takeover-resets-unanswered-handshake` shows.
The trial of a fault in mid-segment could meet that case by chance, so it now holds new connections from 0.3 s before its fault to 0.15 s after it.
A second model found that the first version held them until after the takeover, so that no player reconnected to the dead machine.

That Go test failed in 3 of 20 runs on busy cores, each time for its first connection: SIGSTOP had been sent, but a thread of the edge still accepted it. It now waits until every thread has stopped, and passed 20 of 20 beside those runs.
