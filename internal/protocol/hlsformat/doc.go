// Package hlsformat defines the URLs, tickets and multivariant playlist that steering nodes and edges share.
//
// A steering node answers JoinPattern with a multivariant playlist, whose URLs
// hold a ticket and name two edges. The edges serve everything else, except for a player's first seconds.
//
// # Paths on an edge
//
//   - RENDITION/live.m3u8: The newest 6 entries of the newest stream, or up to 64 if they are shorter than the target duration,
//     and none from before the retention. _HLS_msn blocks for up to 3 target durations, then gives 503. max-age=1.
//   - RENDITION/replay.m3u8: A replay. It drops an entry a few seconds after the origin does, which keeps the files for 10 s.
//     Once all have expired, it has status 404. max-age=1.
//   - RENDITION/dvr-MINUTES-N.m3u8: The last minutes of the stream that has the discontinuity number N minus 1. max-age=1.
//   - RENDITION/SEQUENCE.ts, .m4s: A segment, or a Range of it. A request for one of the next two waits until it is saved.
//     max-age=7200, immutable.
//   - RENDITION/init-N.mp4: The fMP4 initialization section of discontinuity N. Followed by a .m4s file, it equals the saved
//     segment. max-age=7200, immutable.
//   - RENDITION/with-init-SEQUENCE.m4s: Both together, unless they are encrypted. max-age=7200, immutable.
//   - TRACK/live.m3u8 and so on: The same files for an audio or subtitle track, whose further files in one entry are SEQUENCE-1
//     and so on. TRACK is its kind and a hash of its group and name. With several languages, the playlist has the query
//     language=es (on the CDN, TRACK.es), and follows that language when the encoder renames its tracks. As above.
//   - iframes-RENDITION/live.m3u8 and so on: The same files with only each segment's first frame, or gaps under AES-128. Apple's
//     players always get up to two such playlists per codec, and other players that are not pinned in a replay or with dvr. As
//     above.
//
// # Media playlists
//
//   - An audio playlist begins and ends at the same time as the video's, whichever entries store its files. At the live point it
//     lacks the audio that has not been saved yet.
//   - EXT-X-START begins a replay at its position, and a live player inside the lag limit, unless it is Apple's. On a long path
//     it leaves up to 0.65 segments for the player's start. Each node computes it for the session's first playlist, and repeats
//     it in every reload.
//
// Playlists with dvr, and replays that are not pinned, offer delta updates. A script player's keep the skipped EXT-X-DISCONTINUITY
// tags, by which video.js counts. Whole playlists that a player keeps reloading count in its grant.
// # Replays
//
// A replay has the renditions and tracks of the stream in which it starts, and its playlists end with that stream for good. A
// stock player needs a new join for the next stream; Spillway's own players continue by themselves. A stream also ends where fMP4
// changes to another container, and between synthetic and real media.
// A start inside a gap moves to the media after it. Shaka Player never ends if the earlier of audio
// and video is also the longer, so for a script player the audio's last EXTINF then evens out their durations.
// If the stream has ended before the join, or in a clip, a script player also gets a discontinuity at each step in the dates,
// except with fMP4 or subtitles. The name of such a replay on the CDN is replay-FIRST-LAST-1-1.
//
//   - replay.m3u8?replay=OFFSET&live_end=TIME: The stream at the media time TIME minus OFFSET, and any later ones that began
//     before TIME.
//   - replay-FIRST-LAST.m3u8, as on the CDN: The streams from the one with the discontinuity number FIRST to the one with LAST.
//   - That with clip_end=TIME; on the CDN clip-START-END.m3u8: A clip between two media times.
//   - replay.m3u8: The whole channel, back to the last change from fMP4. The end of an earlier stream is a gap of 1 ms.
//   - channel-N.m3u8: The same for the part of the channel that has the discontinuity number N.
//
// Pinned players ignore EXT-X-START, so their playlist begins at the position. On an edge, it is complete if the stream ended
// before the join, and otherwise has 3 entries until they request a segment. Chromium's then ends 3 or 4 entries after a playhead
// that advances with the clock, and on an edge stops while the player sends no reload. That of the others follows the clock on
// the CDN, until it redirects to the shared playlist 30 s after the join.
// # Filler and gaps
//
// A playlist of the whole channel lists each stream's end as a gap with #EXT-X-SPILLWAY-STREAM-END.
//
// Filler plays like media. #EXT-X-SPILLWAY-FILLER precedes it, and its URI has the query v=filler. Media that arrives late
// replaces filler or a gap in replays, but never in a live playlist. A script player gets a lower rendition's media instead, if
// it can decode that: in a live playlist, and in place of filler also in a replay.
//
// Where the publisher has made no filler, as with AES-128, the playlist has EXT-X-GAP, after METHOD=NONE if needed. The gap's
// body is empty and not cached. Some players need more:
//
//   - Script, unless its reloads block: Up to 10 gaps in all renditions only together with the media after them, and one track's
//     first live gap only with the next file. Neither is listed at the end of a stream. That player fails or never ends at a
//     playlist's last gap.
//   - Script: Two MPEG-TS null packets for a gap of all renditions or of audio. That player repeats a request with an empty body.
//   - Chromium's own: No gap as its first file. Those packets for any gap in MPEG-TS, and after a gap in both video and audio 2
//     to 14 EXT-X-DISCONTINUITY tags, which EXT-X-DISCONTINUITY-SEQUENCE does not count. That player removes a gap from its video
//     only at a new discontinuity number.
//   - VLC: A gap only once media follows. with-init- URIs after a gap or a discontinuity. That player ends at a last gap, and
//     loses its initialization section.
//
// # A late stream
//
// Chromium's own player can fail on an unchanged playlist, so its reload blocks for up to 5 minutes, and after an outage until it
// has two new entries. If audio segments are shorter than the video's, it blocks for one entry, and only once the player has
// requested all audio. In a replay, with dvr, and with separate audio, a reload adds at most the 3 files that it takes. That player would also repeat a dated segment of under 1 s, so it gets neither dates nor date ranges,
// except for audio tracks whose media sequence numbers differ from each other.
//
// A stream is late once its newest entry is 1.5 target durations old. For script players, and built-in ones that are neither
// Apple's nor pinned:
//
//   - A join gets no start pathway, and starts near the playlist's end. Such a player, and any built-in one, is offered blocking
//     reload.
//   - An edge holds a reload of video or audio that would bring nothing new, unless its interval is Shaka Player's. It sends
//     #EXTM3U at once, without Spillway-Max-Rendition, and a comment every 0.5 s, for up to 18 s, or 0.75 target durations for a
//     built-in player's plain reload.
//   - Of a backlog that follows a pause of over 2 target durations, a live playlist skips up to 10 entries that are over 1.75
//     late, unless a discontinuity or a step in the dates follows them. The next entries have a lower rendition. A script
//     player's playlist begins after the skipped ones, and is briefly shorter than RFC 8216 allows. An edge first lists them
//     once, and after a held reload withholds their video for 1.4 target durations. The CDN's playlist keeps them. A built-in
//     player's marks each with EXT-X-SPILLWAY-SKIP and EXT-X-GAP, except on the CDN. Their URIs still have the media.
//   - On a channel with subtitles, a script player's playlists on the CDN begin at a step in the dates once two entries follow it.
//
// Other players' playlists and replays keep the backlog. A restarted edge marks all but the newest two entries likewise for a
// built-in player that has waited for it.
// # The multivariant playlist
//
// BANDWIDTH is the bitrate of the largest of the last 16 segments divided by 1.1, and lies between 1 and 1.25 times the nominal
// bitrate.
//
// With HEVC beside another codec in MPEG-TS, a script player gets EXT-X-CONTENT-STEERING twice, although HLS allows it once: Shaka Player needs a tag
// with PATHWAY-ID, and video.js a last one without it.
//
// Each pathway has its own EXT-X-MEDIA groups and its own URL for each variant, as Media3 requires. A single audio track in fMP4
// is not declared, because Shaka Player then fails.
//
// # Playlists on a CDN
//
//   - Script players and VLC have their own live playlists, live-script.m3u8 and live-vlc.m3u8, which treat gaps and
//     discontinuities as an edge does for them. A script player's replay playlist also ends in -script.m3u8. The names of the
//     playlists of Chromium's own player begin with undated-.
//
// # Join parameters of the browser player
//
//   - ticket=TICKET&edge=ID returns the channel's current renditions for the session with that ticket and pathway ID, without a
//     new placement. It is ignored unless both are valid.
//   - start=files, with audio=LANGUAGE, appends the first playlists and segments to the response. The header Spillway-Files then
//     lists each part as PATH=LENGTH.
//
// # Apple's authoring rules
//
// By the text of the HLS Authoring Specification of 2025-06-26, the playlists break these rules. Those about the encoding, such
// as 1.5 (HEVC only in fMP4), are up to the encoder.
//
//   - 1.29, 9.13: BANDWIDTH is not the peak, but at most 1.25 times the nominal bitrate.
//   - 1.32: the first variant is the lowest, not one near 2 Mbit/s.
//   - 6.1, 6.2, 6.9: I-frame playlists are absent for AES-128, and have one frame per segment and an estimated BANDWIDTH.
//   - 7.2: continuity counters can jump beside filler.
//   - 7.5, 7.6: segments have the encoder's duration, not 6 s.
//   - 7.7, 8.2: the target duration rises for a long segment that cannot be split.
//   - 8.3: audio can be shorter than video at the live point.
//   - 8.8: a running replay has no type EVENT, because its segments expire.
//   - 8.11, 8.12: a playlist has under 6 segments at a stream's start, and 15 or 120 minutes only with dvr.
//   - 8.18: the start pathway can redirect media. The join parameter start=edge omits it.
//   - 9.1, 9.2, 9.15: with AES-128, CODECS, RESOLUTION and FRAME-RATE are present only if the encoder declares them.
//   - 10.3: the gateway is a local server.
//   - 10.4: fMP4 audio and subtitles have the media type video/mp4.
//   - 14.5: delta updates repeat date ranges, without CAN-SKIP-DATERANGES.
package hlsformat
