# A new input that reuses shared timestamps

## Problem

With `--shared-timestamps`, a file of 20 s was pushed, and a live encoder began at timestamp 0 a second later. Its segments counted as those of a standby with a delay of 21 s, and were discarded without an alarm.
The origin decided at the first segment, before it knew that the first encoder had stopped.

## Options

The rejected ones were not built.

| Option | Verdict |
|---|---|
| A session that starts after the others have stopped always has another input | A restarted ffmpeg analyzes its input for 5 s, so its first segments can be old. A takeover would repeat frames. |
| Save all such segments as missed media | Each delayed standby's start beside a failure would raise the alarm, and a new input would not be live for up to 30 s. |
| Compare the bytes | Two encoders of one input differ too. |
| **Hold a session that begins at the input's first timestamp, until the others continue or stop (chosen)** | A standby of a running encoder is covered one segment later. A new input is appended at once after `EXT-X-ENDLIST`, which candidates now report, or when its predecessor is idle. |

Ingest holds a fast file for up to 6 s, because further tracks can follow. An encoder on another publisher therefore overtook the file, whose segments were then lost.
Media of an encoder that had ended before the timeline's input began is now missed media.

## What no receiver can decide

Let an encoder crash at timestamp t, and a second then send t - 6 s. It is a standby behind a slower feed, or it has another input. The requests, their times and the timestamps are the same, and two encoders' bytes differ in both cases.
The first needs the segments dropped, and the second needs them kept. The flag promises one input, so the origin leaves them out of the channel, unless the cases in the manual suggest otherwise. It [keeps them as copies](bug-estimates-discard-media.md).
In those cases a standby that is delayed by more than the whole stream repeats it.
