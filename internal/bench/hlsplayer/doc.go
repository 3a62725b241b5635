// Package hlsplayer is a stock HLS player without a decoder. It makes the requests that
// hls.js 1.7 makes in Chromium with its default settings, at the same times.
// journal/hls-viewers.md compares the two. Config.IsPlatform makes it the built-in player of a television or phone.
//
// # The model
//
//   - Connections: Up to six for each host, HTTP/2 if the server offers it, TLS session resumption and Link: rel=preconnect. A
//     new viewer has none, and dials again after 250 ms.
//   - Separate audio: Its first segment is requested after the first video segment has arrived, unless it is a data: URI.
//   - Built-in player: No Origin, Link, data: URI or second dial. Video and audio load side by side, without HTTP/2 on a
//     connection each. It leaves a variant after status 503, and keeps its rendition within a segment.
//   - Start: Three target durations before the end of the playlist, or at EXT-X-START. Playback starts with the first complete
//     entry of each track.
//   - Rendition: The bandwidth estimate, switching thresholds and abandonment of slow downloads of hls.js.
//   - Errors: The timeouts and retries of hls.js, then another rendition, then another Content Steering pathway.
//   - Fatal error: Before playback, the viewer joins again after Retry-After or 1 s, and in another region after 2.5 s of
//     silence. After the start, it stays frozen until it leaves, except that the application of a player without Content Steering
//     joins again after a region's loss.
//   - Its edge: The one that sent its latest segment. If steering sends a segment, all the bytes of that connection count as
//     media.
//   - Notices: The guide's code reports a late stream whenever bytes of its playlist arrive.
//   - Skips: A gap or filler in the playlist, a segment that every pathway fails to serve, and segments that have left the playlist.
//
// The kinds media3 and unsteered never abandon a download, and change their rendition or pathway after status 403, 404, 410, 416,
// 500 or 503. media3 rejects a playlist whose pathways have different variants or share a URL.
package hlsplayer
