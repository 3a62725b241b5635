package replica

import "github.com/bolero-sports/spillway/internal/media"

// A link that loses many packets still passes enough heartbeats to keep its
// leader in office, but takes seconds to copy a segment. See journal/lossy-edge.md.

const (
	// gapTicks is 250 ms. A peer sends at least every 100 ms, so a longer silence means that TCP is retransmitting.
	gapTicks = 10
	// gapMemoryTicks is 5 s. At 20% loss, each peer's messages have a gap about once a second.
	gapMemoryTicks = 200
)

// isLinkLossy reports whether the messages of both peers have had a recent gap. A fault of one peer cannot cause that.
func (r *Replica) isLinkLossy() bool {
	return r.tick < min(r.peers[0].gapExpiryTick, r.peers[1].gapExpiryTick)
}

// isLossyComparedTo reports whether this replica's link is lossy, and other has a working link and disk.
func (r *Replica) isLossyComparedTo(other *peer) bool {
	return r.isLinkLossy() && other.isFaultFree()
}

func (p *peer) isFaultFree() bool {
	return p.canAcceptUploads() && !p.report.IsLinkLossy && p.report.SyncTicks < stalledSyncTicks
}

// redirectFetch handles an offer of a file that is being copied from the other peer.
// The publisher has then left that peer, so the copy may be as slow as its upload was.
func (r *Replica) redirectFetch(sender *peer, digest media.Digest) {
	f := r.files.byDigest[digest]
	if f != nil && f.fetch.stage == stageRunning && f.fetch.sourceID != sender.id && !sender.report.IsLinkLossy {
		r.host.CancelFetches(f.fetch.sourceID)
	}
}
