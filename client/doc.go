// Package client plays a Spillway channel, live or from the replay window.
//
// A Stream joins through steering, verifies every segment, changes edges when
// one fails, and falls back to HTTPS on networks that block UDP. The application
// reads its events in order.
//
// # Tags of skipped segments
//
// The tags of a gap or of skipped segments come with the next delivered segment. An edge holds the newest 64 KiB of tags since it
// began to follow the channel. If a skip reaches further back, playback does not wait:
//
//   - The client reads the tags from the replay window, and adds about 64 KiB at most to each following segment. They use the
//     share of the session's rate that the media leaves, or about 16 kB per segment if that is more.
//   - The order is kept, so those segments' own tags come late too, until the older ones are delivered. An End waits for those
//     that remain, and has up to 1 MiB of them in Tags.
//
// An application that stops reading gets the tags of SkipSlowReader in the same way once they exceed 1 MiB.
//
// # Playback rules
//
// Times are for segments of 2 s.
//
//   - Overdue segment: It assumes that the encoder keeps its pace, because the edge may be cut off. It plays nothing that would
//     then be past the lag limit, and skips only segments that it knows to be saved. A join to a stopped stream therefore
//     delivers the last segments, each with a Jump to its end. With Parts it waits for a segment that can play.
//   - Link below the lowest rendition: It skips one segment at the lag limit. If that repeats, it skips to the newest, which
//     leaves 6 s for one transfer.
//   - Silent or slow edge: It probes an overdue edge, and moves if the probes stay unanswered while steering answers, or if one
//     does and the edge has lacked the segment or CPU time for 1 s. It stays on an overloaded edge that still answers. It resumes
//     at the next segment in the same rendition, or jumps first after more than 5 s without an edge. If no steering node answers,
//     it tries the other edges of its last ticket.
//   - Draining edge, or a better one: It attaches to the other edge between two transfers, and only then closes the old session.
//   - Refusal: It tries the ticket's other edges and two new tickets, and then waits for the retry time.
//   - No UDP answer from steering for 1 s: It uses UDP and HTTPS at once, and keeps the one that delivers media first. If only
//     edges are silent, it waits 2 s, or 10 s once one has answered. On HTTPS it probes UDP at least every 8 s, and returns when
//     its edge answers. If UDP fails again within a minute, it waits 15 s, and then 4 times longer each time.
//   - Large datagrams are dropped for 1.5 s, or five parts are corrupt without a good segment: It moves the session to HTTPS, and
//     stays there until HTTPS fails. A connection that delivers nothing for 5 s is replaced, and so is a failed UDP socket.
//   - A replay's offset or time lies between two streams: It starts with the later stream.
//   - A replay starts at the live point, or stalls there: It waits until the segment is one segment duration old, which leaves
//     the buffer that higher renditions need.
package client
