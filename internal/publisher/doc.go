// Package publisher saves channels at the origin. It syncs each submission to
// a spool directory, and uploads it until the origin acknowledges it.
//
// # Uploads
//
//   - Channels have a backlog: Live uploads pass it. A publisher sends four backlogs at a time, the least delayed first, and a
//     replica serves the publisher with the least work first.
//   - A replica dies or hangs: The publisher moves to another, as it does from one with a stalled disk or no quorum.
//   - A replica is slow: An upload that lasts half of its media duration is also sent to another replica, and all channels move
//     to the faster of the two. If the publisher's own uplink is the cause, it tries this less and less often.
//   - The uplink is narrower than the channels: Uploads last up to 20 s, or two entries. None is given up while the replica reports
//     that its bytes arrive.
//   - The origin holds all that it can of a standby: The channel's other sessions pass it in the queue.
//   - A spooled entry is invalid: Its time is converted to UTC, and bytes that are not UTF-8 become ?. If it is still invalid, it
//     becomes a gap.
//   - The spool is full: Uploads continue. Synthetic segments wait, and an encoder's become gaps, up to 4,096 in a row. One small
//     file beyond the limit keeps them through a restart. A stream can still end.
//
// # Events
//
// --events FILE appends a JSON line for each step of an upload, with the channel and times, and the length and digest of each
// rendition and track. session and index identify an encoder's segment.
//
//   - upload: The upload begins. Its sequence is the expected number, or 0 for a standby.
//   - held: Two replicas have the segment, and have not decided on it. One of the next three follows, unless the publisher stops.
//     Its sequence is that of upload.
//   - acknowledged: It is saved in the channel. Its sequence is final.
//   - missed: It is saved in the channel's missed media. Its sequence is the number there.
//   - refused: It will not be in the channel, as is usual for a standby. reason says why. Its sequence is 0, unless it is
//     synthetic.
//
// A pipe that is not read delays nothing: up to 16 MiB of events wait, and a line with line_count and no type replaces the rest.
// A publisher that has finished waits until all are read. After a signal or an error it waits for 3 s.
//
// Without --start, a synthetic channel that continues after a restart waits one segment duration and its phase, so that it saves
// nothing early. Synthetic bytes are a function of seed, channel, rendition and sequence number. --plan FILE describes channels
// that differ from each other, --start fixes the time at which their history ends, and --history-only exits once it is saved.
// Durations are in nanoseconds:
//
//	{"schedules": [{"seed": 1, "channel": "match", "bitrates": [400000, 8000000], "segment_duration": 2000000000,
//	                "min_size_factor": 0.8, "max_size_factor": 1.2, "history": 60000000000, "phase": 0}]}
package publisher
