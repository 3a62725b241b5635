// Package ingest receives an encoder's HLS push, DASH push or CMAF ingest over HTTP, or pulls from an HLS origin.
// It turns those into one submission per segment interval, with explicit gaps and discontinuities.
//
// Packed audio should have the ID3 timestamp that HLS requires. Without it, audio that is uploaded along with the video starts
// with it, also at a splice. If the video is uploaded later, the audio starts at timestamp 0.
//
// An upload that is cut off, or repeats one of the last 32, is discarded, and one that is silent for 1 minute is closed. A wrap
// of MPEG-TS timestamps or a change of the declared bitrates is no discontinuity. If audio files last longer than video segments,
// live viewers have gaps until the first arrives.
//
// # Other formats
//
//   - DASH push: a track is a Representation with its lang, Label and Role. Encoder sessions are recognized as for HLS.
//   - CMAF ingest: a track is described by its header. A new encoder session begins when timestamps go back, or follow the end of
//     the track. Without an @ID, each IP address, User-Agent and user name has its own. A later request for the same track
//     replaces the earlier one. A header and the track's first fragment are a restart, except within the first two segments,
//     which a reconnect can repeat.
//   - Pull: the multivariant playlist is reloaded every 5 s. A new encoder session begins when the origin's numbers begin again.
package ingest
