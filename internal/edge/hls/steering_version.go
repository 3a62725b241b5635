package hls

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

// legacyReplyLifetime spans the interval between two replies of one steering node, also if one is lost.
const legacyReplyLifetime = loadreport.Interval * 5 / 2

// RecordSteeringVersion records whether a steering node of the region runs version 0.5.0.
// Steering nodes are upgraded after the edges, so until then the CDN can pull from an edge of 0.5.0.
func (h *Handler) RecordSteeringVersion(reply loadreport.Reply) {
	if !reply.HasCurrentCDNNames {
		h.legacyReplyTime.Store(new(time.Now()))
	}
	replyTime := h.legacyReplyTime.Load()
	h.hasLegacySteering.Store(replyTime != nil && time.Since(*replyTime) < legacyReplyLifetime)
}
