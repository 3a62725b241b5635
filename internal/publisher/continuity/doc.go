// Package continuity hides an encoder's holes and restarts from players. Between ingest and the spool, it replaces gaps by
// marked filler, moves a restarted encoder's timestamps onto its predecessor's clock, and states each segment's first timestamp.
// Whatever it cannot repair passes as ingest has submitted it. See docs/reference/timeline.md.
//
// In MPEG-TS, the continuity counters step after filler, because the encoder's bytes are kept.
//
// # Pauses
//
// The filler for a pause, both in target durations:
//
//   - Up to 2, or with subtitles up to 6: All of it, because Shaka Player misplaces cues after a jump in the dates.
//   - Longer: 1. The dates then jump, with a discontinuity if there are subtitles. A live player has already stalled for
//     the rest.
//
// After a restart, audio moves by up to half a frame onto its predecessor's frames, and dates by up to 500 ms, so that they
// continue the filler's. Neither error adds up.
//
// A new encoder counts as a restart if, at its first segment, every other has ended or has been silent for over one segment and
// 100 ms. A silent one stays on air until 1.5 target durations have passed. If it continues, the new one was a backup, and gets
// its own timestamps back. SPOOL/continuity keeps the offsets and a keyframe of each rendition across a restart of the publisher.
//
// # What a restart changes
//
//   - MPEG-TS: PTS, DTS, PCR and the continuity counters.
//   - fMP4: the times in tfdt, sidx, prft and emsg. The initialization section stays the first encoder's. Once a time exceeds 32
//     bits, sidx and prft are omitted.
//   - Packed audio: the ID3 timestamp.
//   - Subtitles: the cues' times. WebVTT gets an X-TIMESTAMP-MAP if it has none.
//   - SCTE-35 in a segment or a tag: pts_adjustment.
//
// With shared timestamps nothing changes, and a restart is filled if it skips at most four target durations.
package continuity
