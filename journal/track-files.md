# Tracks as the encoder's files

## Problem

Ingest [cut separate audio again](ingest-alignment.md#audio-that-drifts) at the video's boundaries, and [multiplexed a single track](tracks.md). Neither is possible with encrypted media, so it refused every
stream that a rights holder allows. A channel with two languages also started in 186 to 207 ms at 60 ms and 5% loss, against 97 ms for a multiplexed one.

## What an entry holds

An encoder cuts audio by the clock and video at keyframes. At 29.97 frames/s the audio gains a file every 33 minutes, and with a keyframe every 4 s it has two files per segment.

| Option | Verdict |
|---|---|
| One audio file per entry | Measured earlier: it loses 4 of 24 s with keyframes every 2.4 s. |
| Concatenate the files of an entry | Works for clear media and CENC under one key. Two AES-128 files have padding and an IV between them, which become 17 to 32 bytes of garbage in the transport stream. Not built. |
| Cut clear audio, and keep files only when they are encrypted | Two models, of which the rarer would carry the real broadcast. Not built. |
| A timeline for each track | The sender and the viewer would move two objects. Not built. |
| **An entry lists 0 to 32 whole files, each with its duration and keys** | Chosen. The origin numbers a track's files without holes, so an edge's audio playlist is the encoder's. |

A late file travels in the next entry, and its own entry then has neither a file nor a gap. Only a track that is a whole entry overdue gets gaps. In `TestFilesEncryptedAsAWholeKeepTheirKeysAndIVs`, 10 minutes with video of
1.92, 2, 2.2 and 4 s lose no file, and audio never trails by a whole one. Clear subtitles are still cut again, because ffmpeg does not repeat a cue in each segment that it overlaps.

We expected ingest to shrink. It grew by about 430 lines: cutting and multiplexing were small, and keys, a clock for unreadable files, gaps and the upgrade are not.

## Files that cannot be read

AES-128 hides the timestamps by which ingest aligns. The sum of a playlist's durations replaces them, continued across its versions by the paths that they share. The difficulty is the first version after the publisher's restart.

| Relate it to the other playlists by | Result after an hour at 29.97 frames/s |
|---|---|
| Sequence number | Right between renditions. Audio appeared two files ahead, and began with a gap. |
| Arrival | A restart between two renditions' uploads would leave them one segment apart for ever. Not built. |
| **Sequence number between renditions, and arrival for audio** | No gap. |

Only the multivariant playlist says which of those tracks is audio. In the campaign, a publisher that had lost its disk waited one segment for it, and then made the audio its lowest rendition. Several tracks now wait 11 s.

Rounded durations make that sum drift, so a file that has waited for a whole entry is taken whatever its time. After an outage, ffmpeg's one long segment first became an entry
of 6 to 18 s without its keyframes, and viewers fell 9 s behind. One of over two target durations is now gaps, unless such durations recur. Two encoders with the same file names cannot be told apart.

## The advertisement's audio

We expected the fault in the code that cut audio, and to lose it with that code. It was in the switcher. Timestamps that went back looked like a backup encoder, and a takeover passed again all audio since the last video, which
was the previous clip's if audio arrived after video. Only that order fails on 4d16799, in both containers.

A marked discontinuity after the previous sequence number now continues the encoder, which also removes the takeover's delay of 1 s from each advertisement. Each track counts the marks at which its timestamps go back, and audio joins only video with the same count.
Counting all marks would be wrong: Shaka Packager marks the end of a clear lead one file later in audio than in video.

## The first part

The bundle had all audio before the video. With 64 and 336 kbit/s, its first quarter held a tenth of the video, and `broadcast.yaml` had a native stall ratio of 0.03.

| Change | Gain by itself |
|---|---|
| The join request names the tracks, and steering encodes each selection at its first join | The second round trip of every viewer who names a language |
| Audio and video in 64 stripes, with padding that keeps the header from shortening the first quarter | Stall ratio 0.0002, but nearly every viewer had a freeze of a few milliseconds, where a part ended between a stripe's audio and its video |
| 512 stripes | No viewer of 1,129 stalls, where 961 had |
| The client multiplexes the samples of each part | With default options it had waited for the whole segment. The first part takes 1.2 to 5.6 ms on a busy machine. |

The client's median is then 10% above a multiplexed channel's, but its p99 was 6 to 55% above in two runs. Multiplexing a first fMP4 part takes 1.8 ms of CPU time, mostly in the libraries' boxes, and on saturated
cores up to 72 ms of wall time. Both runs shared 4 cores among three deployments, so that may be the tail. We have no run on idle cores to confirm it.

Each `Part` states its segment's length, which a multiplexer knows only at the end. The first part therefore states an upper bound, and the last is padded to it with null packets or a `free` box. A segment that arrives whole has no padding.

## Four things that broke compatibility

- A build of 4d16799 played packed audio without sound, because ingest no longer converted it. A selection that names no version of the bundle now gets that conversion.
- An HLS player that was running on a multiplexed stream knows no audio playlist. Such a stream stays multiplexed until it ends.
- The upgrade campaign still froze both stock players. The checksum of ingest's state was computed from decoded fields, so one new field made every older file look corrupt.
- The gateway's segments had always contained the audio, and nothing shows that clear MPEG-TS is the lead of an encrypted stream. It now has that audio both in the segments and in a playlist.

## Waiting for a packager's tracks

Ingest recognized Shaka Packager by a comment, and its test needed a rendition deadline of 6 s. The runs below have the default of 700 ms, on two cores that other work saturated.

| Rule, each on top of the last | Failed runs |
|---|---|
| 4d16799 | 5 of 14, [measured earlier](tracks.md#statistics-that-were-taken-for-identity) |
| Every stream's first entry waits, and the deadline begins when uploads stop arriving faster than real time | 1 of 14: the audio's thread began after all video |
| A first entry waits three target durations if uploads are that fast | 1 of 20: the last cue followed the last entry |
| The last entry of a burst waits for subtitles | 0 of 20 |

Delaying ffmpeg's first entry by 700 ms had a cost that we had not foreseen. Viewers took it for the encoder's cadence, jumped at the second entry, and stalled for 2.4 s at a later takeover, in 3 of 3 runs. The entry now says how long it was held.

## Clear Key in stock players

hls.js 1.7.5 makes no Clear Key licence request unless `generateRequest` supplies the key ID, and for `cbcs` it prefers an `identity` tag, which it then cannot use. Shaka Player has no key format for Clear Key, and reads the
`pssh` boxes with `ignoreDrmInfo`. Its first failures after an edge's death were our test's: it bans a host, and both edges had the same.
