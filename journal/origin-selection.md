# Only the origin selects among encoders

## Problem

Three parties chose a channel's source: the switcher in ingest, each publisher, and the origin's lease. A standby deleted media after a poll. The README listed 12 ways to lose media,
and each fix had added a rule that caused the next one.

## Options

The figures are from prototypes in simulation, on 1,000 random pairs of encoders, of which 22 lost media before.

| Option | Verdict |
|---|---|
| A directory for each encoder process, with the old switcher | 1 of 1,000 lost media. Standby publishers gain nothing. |
| **Assemble each session alone, and select at the origin (chosen)** | 0 of 1,000. The decision is made once, after two replicas have the media. |
| Save raw files, and assemble at the origin | It fixes no further issue. Each fix of a parser would need a version of the log, and a panic in one would stop three replicas. |
| Require locked encoders | The simplest origin, but it excludes the documented commands. |

## Decisions

The rejected options in this table were not built.

| Question | Chosen | Rejected |
|---|---|---|
| The time base of ages | One replica's clock plus an offset, which each leader moves to its own clock. | The log's clock: it stops without a leader, so a backlog would look older than it is, and covered. Wall clocks: they need not agree. |
| The name of missed media | `NAME.missed`, since no published name has a dot. | `NAME-missed`: it can be a user's channel, whose token would then leak. |
| Marking the hole | A revision adds a tag, which every node and client already carries. | A new field of the entry: a new version of the feed and of bundles. |
| Shared timestamps | They define source time, and estimates are moved by the measured drift. The estimate picks the period of a wrapped timestamp. | A fixed offset: at 50 ppm it is 4 s off after a day, and misplaces an operator's end. |
| Held candidates at a loss of entries | They become missed media. | Clearing them: they were acknowledged. |
| Segments that a takeover appends at once | They keep the earlier cadence for up to one target duration. | No hold: they would bypass that of [early saves](early-saves.md). |

## What failed

- **A stream's last segments repeated** in the prototype, once after its end. A lone segment whose cadence lies before an end is now missed media. Two equally short last segments are one.
  The first form of that rule compared only durations, and lost media in 5 of 20,000 seeds. It now needs a stopped encoder and equal predecessors. What remains cannot be decided:
  two encoders that stop 0.9 s apart at the same phase upload the same candidates as two that reach the end of one input with a skew of 0.9 s. The oracle exempts that case, and shared timestamps remove it.
- **Exact takeovers repeated frames** in 486 of 15,000 seeds: a stopping encoder's short segment was appended before a slower standby had its whole one. It now waits for every live aligned session.
  Another 234 seeds lost up to two frames to a tolerance of 100 ms, which is now 15 ms.
- **A paused publisher with two encoders** caused a takeover and a return. Waiting up to a minute broke the bound of 10 s on saved media in 59 of 8,000 seeds, and renewing the lease at the publisher's return in 13 of 15,000.
  A plain wait of 10 s passes. A longer pause still costs one repeated segment.
- **An upload that waits in a socket buffer understates its ages.** A session therefore remembers 256 indexes, and the next candidate corrects the timeline's end.
- **A model that tested the write path independently** found four more. A backlog with many restarts drained in real time, because each change of session was paced.
  An end that followed an upgrade, a session that continued an ended one, and an input that restarted with the same timestamps counted as covered.
- **Real encoders found three more.** The selector measured the drift of shared timestamps but never stored it. After a 100 s file that was pushed faster than real time, all 11 s of the next encoder counted as covered.
  Each appended timestamp now sets the drift. A shorter file needed [another rule](shared-timestamp-rewind.md).
  Of six 1 s clips that alternated between two publishers, one was dropped as an equal ending, and three in simulation. That rule now excludes a session's first segment, so a redundant clip of one segment can play twice.
  After a dropout of the common input, the active session's first segment keeps its earlier cadence, so the standby's copy lies in skipped time and becomes missed media.
  Moving the skip before that segment would lose the copy if the segment really was old, and leaves the alarm if the two encoders cut at other times.
  A skip and a candidate now each record their session's pause. If both begin and end within one segment of each other, the skip has no media for that session. It still has for any other.
- **A takeover repeated an audio file** that 0.5.1 did not, if audio trailed by 3 s: the standby's segment ended 0.4 s after the saved audio, so it was appended whole.
  0.5.1 discarded it, which loses those 0.4 s if they are no skew. A segment whose pictures and most of whose audio are saved is now missed media, at the cost of an alarm that skew can cause.
- The replica simulation failed 3 of 1,500 seeds through its new checker: it ordered an entry after a lost one whose candidate had become missed media.

## Costs

[Performance](../docs/performance.md#origin) has the latency of a save and the cost of a standby.
The first six runs had only 200 saves each on a shared disk. Their p99 was 0.92 to 1.48 times that of release 0.5.1, so the runs were made five times as long.
From the encoder's last request to the acknowledgement, the long runs' p99 was 1.28, 0.75 and 0.91 times that release's.
