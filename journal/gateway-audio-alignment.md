# The gateway gives each segment its own audio

## Problem

With audio 1.5 s late, each entry stores the previous one's audio. The gateway cut both at entries, so a join, a skip or a change of rendition separated them by 2 s.
It guessed a layout from its first segments, joined up to three times, and hid discontinuities from browsers. Seven scripts still failed.

## Options

| Option | Outcome |
|---|---|
| An audio playlist for every browser, from the join | Not built. A channel whose audio later becomes separate or embedded would still need the multiplexer and its inverse. |
| **Hold a segment until its audio arrives, and multiplex that** | Everything after that stage sees punctual audio. Six of the seven scripts passed at once. |

Audio that never arrives, before a skip or as a stored gap, becomes silence in the format of earlier audio. The seventh script joined just before a dropout in MPEG-TS, and passed once
the audio that the join discards also served as that format.

## Cost

While audio is late, a segment is listed up to one segment later. No player could play it earlier, because it had no sound. Such a segment is multiplexed twice.

One repeated join remains. VLC, GStreamer and libavformat cannot change the rendition of encrypted fMP4, which only the first segment shows, and a stream cannot lower its `MaxBitrate`.
