# The origin discarded media on an estimate

- **Found by** two models that tested the origin independently, with labelled segments on real processes.
- **Symptom.** Segments that got status 200 were in no replay, without a gap or missed media:

| Trigger | Lost |
|---|---|
| The primary's uplink delays its bytes by 0.8 s, and then fails | 0.7 s |
| The primary has been 6 s behind since its start, and fails | 2 segments |
| A publisher restarts with a backlog, and with its clock 45 s ahead | 9 segments |
| A standby starts during a stall of its publisher, and sends its backlog at four times real time | 7 segments |
| A new input reuses the shared timestamps of an encoder that has crashed on another publisher | 10 segments |
| Two unlocked encoders stop 0.9 s apart with equally short segments | The later one |

- **Cause.** `dropPassed` and `dropRepeats` deleted a candidate as soon as its estimated time lay before the timeline's end. Each trigger makes that estimate wrong.
- **Fix.** Those rules now only decide what goes on air. `selection/proof.go` is the one place that discards. A covered candidate waits in a reserve until one span of
  consecutive frames contains its time with a margin of 30 s on both sides, or until shared timestamps of an encoder that ran at the same time show its frames.
  If the span breaks first, the candidate becomes a copy in `NAME.missed`, which raises no alarm. A publisher marks the records of its earlier process, whose ages rest on the wall clock.
  If those ages put a record before one that its spool has already uploaded, the origin moves it after that one, so the backlog of the third row is in the channel.
- **Tests.** `internal/origin/timeline/proof_test.go`. The oracle of `TestRandomEncoders` now permits no discarded frame, whatever the skew.

## Options

| Option | Verdict |
|---|---|
| Correct each estimate, such as by the uplink's round trip | Not built. [Some delays are invisible](bug-takeover-misjudges-encoder-delay.md), so the next trigger would lose media again. |
| Keep every standby segment | Not built. It doubles the disk for the whole retention. |
| Raise the alarm for every copy | Not built. Every unlocked takeover would raise it. |
| Treat a stream's start as a break | Rejected at first, because every pair leaves 30 s of copies. [Built later](bug-frames-before-first-picture.md). |
| Verify a locked session once per input | Built first. It kept needless copies in 10 of 24 cases of a jump, because the primary had stopped before the delayed standby reached the jump. A session now stays verified. |
| End a stream of copies 30 s after its last copy | Built first. A backlog's missed media then ended 20 s later than before. |

## Cost

A steady unlocked standby holds 30 s of its media on each replica instead of about 2 s. A takeover, a pause or an end keeps up to 60 s of it for the retention. A locked standby that has run for one segment costs nothing more.
Two unlocked encoders with segments of 1 MB, on real processes on one machine, left these segment files on a replica (one run each).

| Time | Release 0.6.0 | Now |
|---|---|---|
| After 78 s without a fault | 45 MB | 60 MB, and no copy |
| After 139 s, with one takeover | 71 MB | 104 MB, with 28 copies |

With [the copies of a stream's start](bug-frames-before-first-picture.md), two unlocked encoders of 17 Mbit/s left 318 MB after 79 s, and 400 MB after 129 s with one takeover. Release 0.6.0 left 189 and 271 MB (one run each).

`BenchmarkEncoderUpload -segments 20` ran alternately with release 0.6.0, on 3 cores of a busy machine with a shared disk. Each cell has three runs of about 200 saves, whose p99 is the second or third slowest.

| Encoders per channel | p50 of 0.6.0, ms | p50, ms | p99 of 0.6.0, ms | p99, ms |
|---|---|---|---|---|
| 1 | 40, 35, 32 | 38, 39, 33 | 69, 54, 50 | 87, 70, 46 |
| 2 | 37, 34, 31 | 37, 37, 30 | 62, 57, 57 | 68, 70, 41 |

The p99 was higher in four of the six pairs and lower in two, so these runs show no difference beyond the noise.

## What the oracles still allow

No oracle permits a discarded frame. The exemption for equal endings is gone, and 10,000 seeds of `TestRandomBroadcasts` pass without it.
`TestRandomEncoders` still widens the skew around a first file that is late after a publisher's downtime, for the order and the alarm.
Without that, seeds 1850, 3776 and 3958 of the first 10,000 fail: the publisher [cannot see that delay](bug-takeover-misjudges-encoder-delay.md), and the skipped frames are copies.

## Replicas of different versions

The selection is part of the replicated state, so its rules have command version 7. They start at the log index at which `CommonVersion` reaches 7, and the data directory has version 7.
Until then the new fields stay zero, so a snapshot of either release gives the same state. `TestCommandsOfVersion6KeepTheirOutcomes` has a digest that release 0.6.0 computed.
A rolling upgrade of real replicas through seven takeovers left all three with equal entries, also after they were killed and had replayed their logs.
