# Joining again or pausing evades `max_sessions` (open)

- **Found by** the model that designed the count.
- **How it shows.** Beside an owner with a limit of 1, a second viewer takes a minute of media if it joins again every 4 s, or downloads five segments every 10 s.
- **Cause.** Only sessions that take segments together for over 5 s count, so that an honest viewer never counts twice.

Both attempts ran in the simulated fleet of package `subjects`.

| Attempt | The evader | Honest viewers |
|---|---|---|
| Count an overlap from 1.5 s | Is denied, and joins again | 37 of 50 that changed their edge or channel were ended. |
| Continue an interval across a pause of up to 30 s | Is denied | One that alternates between two devices was ended, and so were both whose request had waited in a paused edge. |

- **Why joining again has no fix.** Ending the session achieves nothing, because the next has a new ticket, so only refusing the join would. The evader's join and the owner's change of channel have the same token, and can have the same address and time.
  Steering must answer before the owner's previous session is known to have stopped. A rule that refuses one refuses the other.
- **Not built.** A pause could count if the session fetches all the media of several pauses in a row. That stops only a program that has a URL and no token, because any other can join again instead.
- **Partitions.** A session that no counting node hears of cannot be told from none, and ending sessions for lack of an answer would end the honest ones.
- **Bound.** `spillway revoke` ends the evader. Its sessions are in the records with their subject.
- **Tests.** `TestViewerThatKeepsJoiningAgainIsDenied` and `TestViewerThatPausesBetweenDownloadsIsDenied` are expected to fail. `TestViewerThatAlternatesBetweenTwoDevicesKeepsBoth` guards the honest case.
