# The position of a segment that cannot be read

## Problem

AES-128 hides a segment's timestamps and frames. Ingest had four rules that each looked at one arrival: `alignPlaylist`, `realignRendition`, `isLate` and `isOpaqueOutage` (last in 0427d1a).
[Long campaigns](audit-broadcasts.md#the-long-runs) still found a rendition that was one entry off, and outages saved as one entry of 4 to 25 s. `realignRendition` also moved a rendition that really was late.

## What encoders do

We stopped a recording HTTP server under ffmpeg 5.1 with AES-128, and failed one upload of Shaka Packager 3.4.

| Fault | The playlists afterwards |
|---|---|
| ffmpeg, connections refused for 5.6 s | Video: 2, 2, 2, **8**, 2. Audio: 2, 2, 2, **6.46, 0.06, 0.06, 1.41**, 2. Sums of durations and dates stay exact, but the tracks' numbers now differ by 3. |
| ffmpeg, server paused for 5.6 s | Unchanged. The files arrive within 70 ms, in any order. |
| Shaka Packager | It exits. With `--ignore_http_output_failures` it lists the lost segment and continues. It has no AES-128. |

So a playlist states every position exactly, except for one offset. Sequence numbers say nothing about that offset, as RFC 8216 warns.

## The model

Each playlist has a `playlistClock`: the sum of its durations, plus the offset. The offset is exact if the publisher has seen the playlist's beginning or a clear segment, or if there are dates.
Otherwise only arrivals are left. No segment is uploaded before it ends, so the least delay ever seen estimates when the playlist began, and no later delay or burst can disturb it.

`TestOpaqueSegmentsKeepTheirPositionsThroughFailedUploads` starts a publisher during a simulated ffmpeg's backlog, and fails further uploads. Every intact segment must be saved at its own position, audio too.

| Version | Seeds that fail |
|---|---|
| The four rules | 168 of 200 |
| The clock | 45 of 200. A backlog made an outage's segment the first of its playlist before it was used, so it had no predecessor to compare with. |
| The usual duration is kept from the first listing | 1 of 3,000. The encoder was behind from the publisher's start until its next outage, and audio lay in the wrong entry for that long. |

| Not built | Why |
|---|---|
| Save the offsets in the spool | A lost spool needs the estimate anyway, and an old one would give a wrong offset that counts as exact. |
| Trust sequence numbers unless the `User-Agent` is ffmpeg's | A proxy can replace it. |

Without dates, a restarted publisher cannot tell a rendition that is always a segment late from one whose numbers an outage has shifted: their playlists and arrivals are identical. It assumes the latter.

## Order

A publisher that resumes from a pause reads its queued files in any order. Ingest took them as they came, and repaired only one kind of overtaking: 112 of 200 seeds of `TestReorderedBacklogLosesNoSegment` lost a segment.
Files now leave the catalog in their playlist's order, clear ones too, and wait up to 250 ms for a predecessor. No seed loses one.

A listing used to wait for its file for ever. A restarted publisher gets four listings whose files it has missed, and a later encoder's files of the same names took their keys:
three campaign runs saved segments that did not decrypt. A listing now lasts 10 s, and 1 s once its playlist has begun anew.

## An outage or a missed keyframe

Both give twice the usual duration. Carrying an outage gives players frames without their keyframe, and raises the target duration, so that viewers trail by 12 s.

| Rule | Result |
|---|---|
| Gaps if it is the first or late (0427d1a) | **Wrong guess:** after one failed connection the segment is punctual. |
| Always gaps (272c5e2) | An encoder that omits one keyframe loses 4 s of intact media. |
| Gaps if it is the first or late, if another rendition has the cut, or if the audio lacks it too | Chosen. A punctual outage that no other track shows is still carried. Three or more times the usual duration, to the frame, needs no further evidence. |

One case is undecidable: every rendition's connection is refused at one cut, as by a proxy, while the publisher runs and the audio's uploads succeed. Playlists and arrivals then equal those of an omitted keyframe.

The usual duration is the median of the four listed before, because comparing with the previous segment missed the second of two outages.

## A publisher without the multivariant playlist

After a lost spool, clear tracks went on air at once, without their languages. A player that joined in those seconds never found its own. They now wait for the playlist as opaque ones do.
The state records that an encoder sends none, so that only one start pays the 11 s. The guide's command repeats the playlist with every segment.
