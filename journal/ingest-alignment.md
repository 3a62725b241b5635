# Ingest: align renditions by media time

## Problem

The timeline has one entry per segment interval, with all renditions. ffmpeg sends each rendition's segments, playlists and
initialization sections on separate connections, in any order, and never learns whether one was accepted. Something has to say
which files belong together, and where the stream is broken.

## Options

| Key | Fails when |
|---|---|
| File name or media sequence number | The encoder restarts (numbers begin again), or after an outage. With the receiver down for 4.5 s, ffmpeg 5.1 sent one video file and three audio files for the same 6 s, and the two tracks' numbers stayed two apart for ever. |
| Sum of playlist durations | A playlist or segment is lost, since nothing then says how much is missing. Audio durations (2.005, 1.984) also differ from the video's. |
| Arrival time | One rendition is delayed, which is the case that needs the key most. |
| Timestamp of the first sample | Keyframes are not aligned across renditions, which HLS forbids anyway. |

We chose timestamps. Playlists only say which track a file belongs to, and which initialization section it needs. A timestamp that
goes backwards in a track is a restart; a jump forwards that the elapsed time explains is an outage and becomes gaps; any other jump is
a discontinuity. The price is parsing every segment.

"The same name and hash is a duplicate" was the first rule, and is wrong: an encoder that restarts on a file can repeat its
bytes exactly, and the new run would be discarded until it passed the old one. Only a repeat of a track's previous upload is a duplicate.

## Separate audio

Carrying audio as a track of its own would put a second object into every transfer, budget and playlist. Multiplexing it at ingest
costs the audio's bitrate once per rendition in storage and nothing on the wire. Two details took measurement:

- In fMP4, ffmpeg starts both tracks at time 0 and puts their offset into edit lists (80 ms for video with B-frames, 58 ms for
  audio). The library that writes the merged initialization section drops edit lists, so we move the offset into the audio's base
  time. `TestFFmpegPushIsPlayable` checks that audio leads by its one priming frame in all four formats.
- The MPEG-TS multiplexer starts its continuity counters again in each segment, so the first packet of each track has the
  discontinuity flag.

## The wrong guess: what an outage looks like

We expected an overlong segment to be three ordinary ones joined, and split it at its keyframes. The tests, which made such segments
with `-hls_time 6`, passed. Then we stopped the real publisher for 4 s under a real ffmpeg, and recorded what came after:

| File | Arrival | Content |
|---|---|---|
| audio 4 | 13.8 s | 9.46 to 11.46 s, normal |
| audio 5 | 13.8 s | one frame, at 14.49 s |
| video 4 | 14.7 s | 9.48 to 15.48 s, **148 of 150 frames, one keyframe** |
| audio 6 | 14.8 s | 14.51 to 15.47 s |

ffmpeg discards the packet at which a cut fails, and for video that is always the keyframe. So the last 4 s cannot be decoded.

| Version | Entries for those 6 s (MPEG-TS) |
|---|---|
| Split only at keyframes; every track may open an entry | 5 gaps of 0.02, 2.01, 1.23, 1.23 and 1.56 s, 2 discontinuities, no media |
| Also cut without a keyframe; audio only joins entries that video has opened | 2.04 s of media, then gaps of 2.00 and 1.96 s, 1 discontinuity (the publisher's restart) |

The first version is the commit "Add ingest of an encoder's HLS push". The recorded sequence is now a case of `TestTimeline`.

## Audio that drifts

The first design paired each audio file with the video file that starts nearest to it. Every test had keyframes at exact multiples of `-hls_time`,
where that works. But ffmpeg cuts audio at those multiples, and video at the next keyframe. With `-g 60` at 29.97 frames/s a video segment lasts 2.002 s,
so the boundaries move apart by a whole segment in 33 minutes. Then one audio file has no partner, and for part of each cycle the partner arrives
after the rendition deadline. We made the cycle short with other keyframe intervals.

| Keyframe interval, with 2 s audio files | Whole files | Audio cut at the video's boundaries |
|---|---|---|
| 2.4 s, uploaded from disk | 20 of 24 s of audio | All 24 s |
| 2.2 s, live | 3 of 32 entries were gaps | No gap |
| 1.92 s, live | 7 of 33 entries were gaps | No gap |

The audio for the end of a video segment can arrive almost 2 s after it. We did not build the option of waiting for it: the delay of entries would swing between
0 and 2 s, which is all of a viewer's margin. An entry instead leaves with the audio that has arrived, and the next carries the rest. It waits only if
about a whole audio file is missing, because that file is then about to arrive. The first rule, to wait until audio covers an eighth of the entry, left a 2.4 s entry
without its last 2 s although they arrived at the same instant.

The price is that audio can trail its video by up to 1.75 s within the stream. In four runs of 70 s neither viewer stalled, but the page's buffer fell to 0.2 s in
one, and it jumped forward by about 1 s once in three. That remainder was also lost when the encoder stopped, until [the last entry waited for it](tracks.md#the-last-audio).

## Known limit

If an encoder restarts within 10 s of its previous start, and a rendition was missing from the first segment of that short run, the
rendition's first new segment can be taken for the late one. Both have the same timestamp and name, and nothing else tells them apart.
