# The publisher uploads candidates, and decides nothing

## Problem

A standby polled the origin, discarded what it took for covered, chose sequence numbers, and reserved gaps for a disconnected primary.
Seven known issues came from those guesses, and each fix had added a rule to `standby.go` or `skip.go`. The origin now selects. This entry covers the publisher's side.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The key of a candidate | The session, and an index in Unix microseconds. | A counter: an older copy of the spool uses its values again, and the origin takes new segments for repeats. |
| Finding lost spool files | A second, consecutive number in each session. | One counter for the channel: a standby's damaged file would become a gap of the encoder on air. |
| What an older spool sends again | Records from before the start get an index half a segment earlier, so they count as repeats. | A new session at each start: a burst after the restart keeps its old cadence, and would be dropped as covered. |
| Who reports a silent encoder | The publisher, as a record without a file in the queue. The next record notes it, so a restart keeps its position. | Ingest: it has no timer for the sessions of an earlier process. |
| Numbered records of version 3 | Upload under their numbers, and as candidates from the first refusal on. One read of the lease first removes those that were saved under lost or expired numbers. | Only that read: the old process's last upload can commit after it, and would be saved twice. |
| Events | `acknowledged` keeps its meaning and its number. With `--events`, the publisher asks for the state of its held candidates. | An `acknowledged` without a number, which would have broken every reader. |
| Size of an upload | As many candidates as the uplink carried in 1.5 target durations. | Always 16: on a narrow uplink, the origin would take the session for unreachable. |

The rejected options were rejected by reasoning, not built.

## What the old tests found

All takeover tests were ported, and ran against the first version of the origin's rules. They and new ones found three faults:

- After a common outage, the first publisher's backlog was appended, and its next live segment skipped time that the second one uploaded 171 ms later (1 of 200 seeds). A skip now waits after any delayed upload.
  That left 1 of 600 seeds, in which nothing was spooled during the outage. The publisher now reports the outage that its probes have seen.
- Short pauses of the source count as an encoder's lag. A second encoder that starts afterwards has none, so a takeover back to the first lost three segments. Release 0.5.1 lost them too.
  The first attempt doubted a lag whenever the timeline skipped time, as 0.5.1 did, but this case has no skip. The origin now doubts the lag that a session had when another began.
- An older copy of the spool with a clock that was set back by an hour lost every segment, because the indexes were too low. The origin now also compares the source time.

One attempt failed. If two sessions share an outage, the origin appends the standby's held segment when the lease ends, which costs a needless discontinuity.
Waiting instead broke the bound on how long saved media may wait, in over 25 of 2,000 seeds of the selection's random test, so the takeover stays. Sessions of one publisher now [wait up to that bound](origin-selection.md).

## What the end-to-end tests found

`TestRandomEncoders` drives real ingest, spools and the origin's timeline in simulated time. Its first 300 seeds passed, and the next 8,000 or so found five faults, which `TestRareBroadcasts` keeps:

| Fault | Fix |
|---|---|
| Ingest waited up to 12 s for a file, and the segments behind it were dated by their submission. They were lost as covered, or repeated. | `Submission.AssemblyDelay` dates a segment by its first rendition. |
| A source skipped 2 s while its publisher was down, and that counted as lag. | Delay after a gap counts as a possible pause. |
| A backlog's first segment kept its old cadence, and won against earlier media. | Its successor also raises its earliest time. |
| The same, before that successor had arrived. | The origin waits for it if another session could be earlier. |
| A held end was appended between two uploads of a backlog, the second of which began another session. | An end waits for the backlog. |

The oracle itself was corrected for what no publisher can know: how late the first file is that it receives after its downtime.
A model that had written neither check then found three allowances too wide:

| Allowance | Verdict |
|---|---|
| In an outage, a short segment could step back by a whole one (seed 5656) | A defect of the product. The origin appended 0.6 s that the timeline had passed, because the upper bound has a margin that only the successor removes. It now ignores that margin once the session is unreachable. |
| One late first file widened the skew of the whole broadcast | It now does so only around that file. |
| Unlocked ffmpegs could lose 1 s plus any delay of the segment, so 16 s after a pause | They may lose only 100 ms plus the difference between the least delays of the two processes. A repetition lost the 1 s too. |

`TestEveryAcknowledgedFrameIsSaved` found two repetitions between locked ffmpegs:

- One ffmpeg gave every picture a timestamp one frame later. `-fps_mode passthrough` was a wrong guess. The process had seen its feed begin at 0, and shifted it to avoid a negative decode time. `-output_ts_offset 10` prevents that.
- A stopped encoder's short last segment was appended, and the whole one arrived 0.5 s later, so 32 frames appeared twice. The origin cannot cut a segment. It now saves the whole one as missed media, and the channel skips the rest of it.

Its feed first came over UDP. An overloaded machine dropped packets, and the encoders' own pictures were then corrupt, so it is a pipe.
With `-faults 100 -seed 4`, locked encoders then changed 17 times, and each of 6,496 acknowledged frames was saved, none twice in the channel and 327 only as missed media.
Unlocked ones changed 21 times, lost none of 6,641 frames, and repeated 570.

## Costs

- `BenchmarkEncoderUpload` ran three times alternately on 6 cores of a busy machine, with 150 saves each. The p50 was 35, 31 and 68 ms on 0.5.1, and 31, 30 and 68 ms now.
  The p99 was 50, 51 and 130 ms, against 65, 51 and 106 ms, which is within the noise. With a standby for every channel, it was 54, 43 and 148 ms.
- Three idle runs then gave 37, 39 and 32 ms against 33, 30 and 34, but the p99 of 150 saves is the second slowest. Six alternating runs on a busy disk gave 42, 106, 39, 62, 65 and 81 ms
  against 39, 55, 113, 39, 52 and 66. Eight runs side by side, which share the disk's stalls, gave 153, 82, 136, 54, 51, 56, 53 and 89 ms against 183, 76, 143, 54, 47, 65, 50 and 120, with equal medians.
  Under `strace`, a run has 5,852 calls of `fsync`, against 5,854.
- Without shared timestamps, the origin keeps a segment as missed media when its arrival time lies outside the stream, although the channel may have its pictures. Three ported tests show that.
- The tests that expected a stopped standby to end a dead primary's stream now expect an operator to.

## Saves beside release 0.5.1

With one encoder per channel, a save takes as long as in release 0.5.1 (`-bench EncoderUpload/encoders=1`, on 6 cores and a busy shared disk):

| Pooled runs, ms | p50 | p99 | p50 of 0.5.1 | p99 of 0.5.1 |
|---|---|---|---|---|
| Alternately, 900 saves each | 31.6 | 72 | 29.0 | 77 |
| Side by side, 1,200 saves each | 29.9 | 111 | 29.9 | 120 |
