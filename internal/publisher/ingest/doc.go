// Package ingest receives an encoder's HLS push, DASH push or CMAF ingest over HTTP, or pulls from an HLS origin.
// It turns those into one submission per segment interval, with explicit gaps and discontinuities.
//
// Packed audio should have the ID3 timestamp that HLS requires. Without it, audio that is uploaded along with the video starts
// with it, also at a splice. If the video is uploaded later, the audio starts at timestamp 0.
package ingest
