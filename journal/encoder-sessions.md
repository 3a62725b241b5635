# Ingest: one session for each encoder process

## Problem

All encoder processes of a channel shared one catalog and one assembler, and a [switcher](redundant-encoders.md) guessed each file's sender, track by track. A late rendition, a restart and a
backup looked alike to it. Thirteen test cases were expected failures, and each fix bred another: the last one lost all subtitles after a third takeover, because a restarted
process's files counted as retries of its predecessor's.

## Decision

A session has its own catalog, initialization sections, sequencer and assembler. The channel only assigns uploads, and the origin selects. The unit of assignment is the media playlist,
because only it has numbers. A segment waits until a session lists it and lacks it.

| Option | Result |
|---|---|
| Require an ID in the path | No inference, but every existing command breaks. The guide's command has one, and any new ambiguity is answered with it. |
| An ID from headers or the user name | ffmpeg omits `-headers` and `-http_user_agent` from subtitle playlists, and sends no user name with the token in the path. |
| The sender as the identity | Splits an encoder behind a pool of addresses, or with its audio on another machine. It is only evidence, and only while a track's sender has been constant. |
| Refuse every pair with equal paths and numbers | Two ffmpegs that start within 2 s have those, and 0.5.1 carried them. They are ranked instead by sender, timestamps, continuity counters and cadence. Only a tie in all of those is refused. |
| Refuse both copies in a tie | Stops a stream that plays. The first copy is used, and the later playlist gets status 409. That holds only for equal initialization sections: see the last row below. |
| One state file for each session | Headers precede the playlist that shows their session, so they need a common file anyway. One atomic write for each channel also keeps the rule for full disks. |

## What the ported tests found

| Wrong guess | What happened | Change |
|---|---|---|
| The multivariant playlist groups the tracks. | ffmpeg sends it after the first segments, so two that start together had one session by then. | Until its first entry, a session keeps its uploads, and they are assigned again when a playlist shows a second encoder. |
| A splice needs the switcher. | The prototype failed 5 of 400 broadcasts with a rendition that was late across a splice. | Within one process, a number below the track's newest is late, and keeps the period of its reserved slot. |
| A backlog needs its own parser. | Connections are accepted in order, and only their handlers complete out of order. | An upload waits for earlier connections of its host, unless their bodies stall for 20 ms: ffmpeg opens a subtitle file 2 s early. |
| After a pause of the publisher, the order of sessions does not matter. | The standby's backlog reached the origin first in 80 of 100 runs, and went on air. | The backlog is dated by its playlists, and the standby's waits 1 s. |
| The origin can derive a silent encoder's last audio. | It stayed queued until the successor had begun. | Remainders are submitted just before the publisher reports the silence. |
| A process has all tracks. | With one ffmpeg for each rendition, a restarted one became a standby, and its rendition stayed a gap. | A silent track is replaced within its session if the others continue and the timestamps agree. |
| Uploads with different IDs need no order. | Five runs that followed each other during a pause all seemed to end with it, and the origin kept 14 of 20 s. | The order covers the channel, and each such run is dated before its successors. |

## Comparison with 0.5.1

The same schedules ran against both versions, on a simulated clock.

| Input | 0.5.1 | Sessions at first | Change |
|---|---|---|---|
| One track's process restarts and misses no segment | Carried | Lost its first segment | The decision moved from the playlist's arrival to the entry's deadline, and the track takes its recent segments along. |
| A subtitle process restarts | Carried | Stayed a standby | It moves too, once a standby would have sent its video. |
| One AES-128 rendition restarts | Placed 3 or 4 segments early, or lost | Lost | It moves like subtitles. Its dates, or else its arrivals, select the nearest segment boundary of another track. |
| The playlists of a 100 s pause arrive in any order | Carried | 4 of 4 seeds lost segments | The order of connections does not cover pools of addresses or of persistent connections. In a backlog, a version now waits for its predecessor. |
| The same for 8 s, beside a standby | Carried | 29 of 100 seeds failed | That wait left 12. None fails since the primary is kept through the backlog, and a session gets no segment that it cannot have completed yet. |
| A late rendition across a restart, without sequence numbers | Carried | Joined the next session | The predicted name is evidence. |
| A primary's audio stops beside a standby | Took the standby's audio | No audio | The [whole standby takes over](stopped-tracks.md). |
| A full tie between two fMP4 encodings | Wrong initialization section | The same, after a conflict | Nothing shows which of the two has sent a segment, or has stopped. The session drops both sections and keeps the segments as unplaced files, until a section arrives 1.5 target durations after the last conflict. |

## Limits that no receiver can remove

Each of these now ends in an error, and the file is kept, or else is stated in the guide.

| Input | Why |
|---|---|
| [An encrypted segment that is never listed](bug-unlisted-encrypted-segment.md) | Its key was never named. |
| [One overlong AES-128 segment](bug-single-long-encrypted-segment.md) | An outage produces the same requests. |
| [An initialization section that never arrived](bug-init-section-never-received.md), also through a crash during its upload | Nothing else has the decoder's configuration. |
| [A lagging AES-128 rendition without dates, joined in mid-stream](bug-undated-encrypted-rendition.md) | A rendition whose numbers an outage has shifted sends the same. Refusing both would stop the latter, which ffmpeg produces. |
| Packed audio without timestamps, whose video is uploaded later and begins under 10 s after timestamp 0 | Video that starts after its audio, between two keyframes, sends the same. Refusing such audio would stop ffmpeg's, which is aligned by its upload times. |
| A CMAF track that is named like a numbered `.mp4` segment | Until its playlist is overdue, a self-initializing first segment sends the same. Other names become [CMAF tracks](ingest-formats.md) at the first fragment, as does such a segment with the extension `.cmfv` if it precedes its playlist. |
| ffmpeg with fMP4 exits if it starts while the publisher is down | No receiver is running. |
