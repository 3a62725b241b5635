// Package gateway gives a stock HLS player a loopback address for a channel that it receives through package client.
//
// The player's first request joins the channel. The address contains a random secret, so only the
// application that started the gateway, and the players to which it gives the address, can use it.
//
// # Playlists
//
// Subtitles that the encoder has dropped continue as empty files. A browser gets X-TIMESTAMP-MAP one tick later, which hls.js
// needs after a discontinuity. In a live playlist, it gets a WebVTT cue in pieces of 2 s, because Shaka Player removes long cues
// early.
//
//   - Each segment has the audio of its own time. If the encoder uploads separate audio so late that it comes with the next
//     segment, the gateway lists a segment when that next one arrives. Clear audio that never arrives is replaced by silence.
//   - A live playlist has four segments, and a replay playlist 20. A replay pauses when the player has left three segments
//     unrequested.
//   - A playlist request waits for up to 7 s if the player has already requested every listed segment. That of Chromium's own
//     player also waits for the first three.
//
// Selected subtitles, and audio that is encrypted, in MPEG-TS or not multiplexed, have their own playlists. EXT-X-ENDLIST follows
// the end of a stream, unless the channel has already started again. That end is then a skip with the reason "end".
package gateway
