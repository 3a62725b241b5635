// Package upload is the protocol with which a publisher saves segments at the
// origin. Any replica accepts an upload, and repeating one is safe.
//
// # Upload protocol
//
// Requests use mutual TLS with the publisher's certificate. Status 400 is an invalid upload and names the field, and 503 means
// "try another replica". Text must be UTF-8, a bitrate at most 100 Gbit/s, a target duration at least 1 ms, and a sequence number
// at most 2^42.
//
//   - POST /upload/v4/candidates: a 4-byte big-endian length, a JSON array of up to 64 entries of one channel, and then each
//     entry's segments from the highest bitrate down, followed by its tracks. Each entry has a candidate and no sequence:
//     saved_count, last_sequence, and decisions: each saved candidate's state and sequence. outcome is saved, or channel_busy or
//     too_many_channels at a limit.
//   - POST /upload/v4/decisions with a channel and up to 64 keys: decisions, as far as this replica knows: held, appended,
//     covered, missed or unknown.
//   - POST /upload/v3/entries: the same body for entries with a sequence, as synthetic channels have: The same, without
//     decisions. outcome is conflict for other bytes or a wrong number, and channel_busy during another publisher's lease.
//   - GET /upload/v3/channels/NAME: last_sequence, confirmed by a quorum, and the newest entry's lease, with its publisher_id and
//     the time remaining.
//   - GET /upload/v3/health: 204 if the replica accepts uploads.
//
// With the header Spillway-Confirm-Receipt: 1, status 102 precedes an upload's reply once the replica has stored the segments.
// With Spillway-Report-Progress: 1, the replica sends status 100 once a second while the body arrives.
package upload
