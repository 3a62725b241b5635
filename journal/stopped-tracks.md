# A standby replaces an encoder that has lost a track

## Problem

Release 0.5.1 put a standby's audio beside the primary's video when the primary's audio stopped. Sessions forbid that mixture, so the channel stayed silent for as long as the video ran.

## Options

| Option | Result |
|---|---|
| The origin derives it: an audio gap, or a rendition missing in two consecutive candidates | Built. It failed 4 of 400 random broadcasts and 1 of 100 pauses. A track that always lags by 1.1 s, or one lost file, caused a takeover, and the origin cannot see that its playlists continue. |
| Ingest turns such an entry into a gap | Not built. A single encoder would lose its video. |
| Append the incomplete candidate, and change afterwards | Not built. The standby's audio for that entry would count as covered. |
| **Ingest reports a stopped track, and the origin compares (chosen)** | Those runs pass. No audio file is missing, where the test of 0.5.1 allowed one. A stopped rendition has one gap. |

A track has stopped if its playlist has been silent for 1.5 target durations, or its files for 10 s. The origin ranks candidates by their audio tracks, and then by their renditions.
It waits until a better session has reached the same time, so that a pause in the common input's audio causes no change. A session that is over 10 s behind does not count.

## Wrong guess

Comparing only with the other session's newest candidate can stop the timeline: after a common pause of the audio, two backlogs each yield to the other's end. Its held candidates of the same time must be better too.

## Cost

One entry without sound preceded the change, [until the origin held that entry](bug-stopped-audio-leaves-silent-entry.md).
