# A backlog that returns late stays out of the replay (a limit)

- **Found by** the model that wrote [candidates](candidate-uploads.md), as their cost.
- **Symptom.** A primary is cut off, and a standby that lacks some of its time continues the channel. The primary's backlog is then playable only as `NAME.missed`, and the replay keeps its hole.
- **Cause.** Sequence numbers are consecutive, a playlist numbers its files by position, and each entry's start is the sum of the earlier durations. Once viewers have the entry after the hole, no number and no time is free before it.
- **Why the origin cannot leave room.** It must decide when it appends that entry, and then has the same log for a primary that is cut off as for one that is dead. Each choice fails in one of the two runs:

  | Choice | Result |
  |---|---|
  | Wait for the backlog | Live viewers [froze for 47 s](bug-standby-backlog-freezes-channel.md), and with a dead primary they would for ever. |
  | Reserve gaps, and fill them later | Built for release 0.5.1, and removed. With a dead primary, [replays in video.js froze](bug-dead-publisher-leaves-reserved-gaps.md) at the gaps. A backlog with more segments than gaps [still lost one](bug-disconnected-publisher-cannot-fill-gaps.md). The origin cannot make filler, because it parses no media. |
  | Continue without room (chosen) | The backlog is saved whole, tagged at the hole, and raises an alarm. |

- **Not built.** Edges could splice `NAME.missed` into a replay. That gives a second numbering, which changes under each session in progress when a backlog arrives, so every ticket, CDN URL and MPD would have to name a version of the timeline.
- **Test.** `TestReturningBacklogEntersTheReplay` is an expected failure.
