# Redundant encoders: tell them apart by their timestamps

[Sessions](encoder-sessions.md) have replaced this design. Commit 9d3e4b67 has its code.

## Problem

A backup ffmpeg that pushed the same channel to the same publisher was interleaved with the first: 52 s of timeline in 28 s, and no error. Each step back in time looked like a restart.
An operator runs the same command twice, so both use the same file names, the same token and often the same address, and ffmpeg opens a new connection for every file.

## Options

| Identity of an encoder | Fails when |
|---|---|
| A name in the URL, or a flag | The operator forgets it, which must not be a wrong result. |
| Its IP address | Both run on one machine or behind one proxy. Worse, a NAT pool would split one encoder's playlists from its segments. |
| Its connection | ffmpeg has one per file. |
| Its file numbers | They restart with the process, as a backup's do. |
| **Continuity of each track's timestamps, and the multivariant playlist that lists the track** | Both have equal timestamps. MPEG-TS continuity counters then decide; fMP4 has nothing. |

A segment that continues nothing is held. If the encoder on air stays silent for 1.5 target durations, the held segments since its last one go on air. A restart and a takeover
are therefore the same event, and the restart's first segment waits at most 3 s after the last one of the old process. Viewers have 3.7 to 5.9 s.

## What the tests found

`TestBackupEncoderTakesOver` runs 72 combinations of directory, audio layout, timestamp offset and start delay on a fake clock. In each, the longest interval between two entries is 3 s,
no entry mixes the encoders, and no content is missing. Getting there took five corrections:

| Wrong guess | What happened | Change |
|---|---|---|
| A segment that continues the timestamps on air is from that encoder. | A backup whose first segment happened to continue them took over without a discontinuity. | An encoder that has continued its counters three times must keep doing so. |
| Audio is as orderly as video. | After a pause of 8 s, a real ffmpeg sent fragments of one frame at once. In fMP4 they also had the pause as a negative presentation offset. The next 2 s of audio were held as a backup's: 14.06 of 16 s arrived. | We first blamed the order of arrival, and then a sample's duration; only a dump of the fragments showed the offset, which is now ignored. Audio goes on air if it repeats none that has passed, and is no further ahead of the video than the time since the video arrived. |
| Any forward jump of audio is an outage. | A backup that was 6 s ahead supplied the sound for the other's picture. | The same rule. |
| A segment with the bytes of the last one on air is a duplicate. | A backup that read the same file broke its own run, and one rendition stayed a gap after the takeover. Only the test with Shaka Player showed it. | Continuity is checked first. |
| A takeover can empty the audio queue. | With equal timestamps the backup's audio had already passed, and one entry was silent. | Audio since the last video is offered again. |

The backup's files also overwrite the primary's. A run therefore keeps the initialization section that it began with, and a file whose name has been used waits for its own playlist,
or it would get the other encoder's cues.

## Two publishers

The origin's lease was 3 segment durations and 1 s, so a backup publisher took over after viewers had run out of media. It is now 1.5 and 1 s. A shorter one would change publishers
whenever an entry waits for its 700 ms deadline. Uploads carry a version, so that a log of the old program replays with the old lease and gives the same entries.

## The end of a stream

ffmpeg sends `EXT-X-ENDLIST` on `SIGTERM`, so every planned restart would end the match for every viewer. The end is therefore saved only after 10 s and one segment without any encoder.

It is an entry of its own. A flag on the last entry would need a revision of an entry that viewers have already played, and a second message to tell them; an entry travels
as any gap does, live and in replay.
