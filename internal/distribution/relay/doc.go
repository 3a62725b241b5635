// Package relay mirrors the origin's timeline and caches its segments. A shield
// runs one Relay over the origin replicas or other shields, and an edge runs one over the shields.
//
// # The mirror
//
// Entries are pushed; nothing polls. A shield follows all three replicas and takes the earliest copy. An edge does so from two
// shields, so one hung shield delays no entry and moves no viewer. It takes a shield of another region only if its own has fewer
// than two that work.
//
// Every 100 ms each replica confirms with a quorum that it lacks no saved entry, and the feeds carry the age of that confirmation
// at least every 250 ms. A node whose confirmation is older than 750 ms is stale. It then checks its upstreams and moves to one
// that is current. If none is, the origin has no quorum: the node stays where it is and keeps serving saved segments. A shield
// then checks each replica every 100 ms, because a power loss leaves a feed open but silent. All times travel as ages, so the
// nodes' clocks need not agree. Only a replica that catches up takes an entry's age from another's wall clock, and it discards an
// age that reaches back beyond its last confirmation. Before its first confirmation it has no such bound.
//
// A late segment or a loss revises an entry of any age. The feed therefore also carries each channel's latest 64 revisions of
// older entries, and a node applies them to every entry that it has cached. It drops those caches after 32 revisions, after a
// loss, and when it has missed entries. A replica needs a quorum to report a gap, unless the asking shield is stale itself. The
// feed also carries the latest 64 older entries with an EXT-X-DATERANGE, for live playlists.
//
// A relay may always be behind, so it never denies anything by itself. "Unknown channel" and "expired" come from the origin;
// every other failure is one to retry.
//
// A shield also asks its next parent after 300 ms of silence or 500 ms of transfer, or up to 1.4 s if such hedges lose. It reads
// from the origin only while all parents refuse it, are silent for 1 s, or lack for 3 s what a
// replica has. A shield serves only shields that are farther from the origin than itself, so different configurations form no
// cycle.
//
// # A distant origin
//
// Each doubling of the nominal bitrate from 1 Mbit/s has its own connections, because BBR sends a large segment slowly on a
// connection that has carried small ones. If its replica is in another region and at least 10 ms away, a shield also does one of
// the following for live segments:
//
//   - With BBR, it requests the next segment of each rendition that it has just fetched, except for a hedge. The replica sends it
//     as soon as it is saved, which saves a round trip. That costs one unused segment when a rendition loses its last viewer. A
//     replica gets at most 64 such requests.
//   - Without BBR, it fetches a segment as up to 48 concurrent ranges of at least 24 KiB, because CUBIC and Reno slow a
//     connection at every loss. It opens up to 64 connections per replica. Further segments use one connection each, so many
//     channels on a lossy path need BBR.
//
// # Replay
//
// Every transfer is timed from its first byte, and package background derives the number of replay slots from that. A
// transfer does not count if another upstream of its tier has just been much faster, because the fault is then not in their shared link.
//
// # Failover
//
// A live fetch also goes to the next upstream when the first fails, is silent or is slow. A shield that is itself waiting for the
// origin says so, so distance does not look like silence. The first complete answer wins. An upstream that failed or was
// overtaken is suspect: it is tried last until a check finds it healthy. An origin replica that is overtaken twice within a
// minute stays suspect for 30 s. Hedges are rate-limited, so that they cannot overload slow upstreams; replay has its own
// allowance. A hedge from a suspect or recently overtaken upstream to a working one is exempt. If another edge is slow, its child
// hedges with the shield, which then stops referring to the slow one. A fetch fails after 6 s, for all its waiters.
//
// Connections between nodes use BBR if net.ipv4.tcp_allowed_congestion_control has it. TCP still cannot carry segments in time at
// 20% loss, so the work moves instead: fetches leave such a shield or replica, viewers leave such an edge, and uploads leave such
// a replica.
package relay
