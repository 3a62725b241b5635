package hls

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
)

// cdnSuccessLifetime lets one steering node that reaches the CDN outweigh those that do not.
const cdnSuccessLifetime = loadreport.Interval * 5 / 4

// SetCDNFailure records whether the overflow CDN fails one steering node's probes.
func (h *Handler) SetCDNFailure(hasFailed bool) {
	if !hasFailed {
		h.cdnSuccessTime.Store(new(time.Now()))
	}
	successTime := h.cdnSuccessTime.Load()
	h.hasCDNFailed.Store(successTime == nil || time.Since(*successTime) > cdnSuccessLifetime)
}

// getWorkingCDN returns nil without an overflow CDN, and while it fails.
func (h *Handler) getWorkingCDN() *overflow.CDN {
	if h.hasCDNFailed.Load() {
		return nil
	}
	return h.options.Edge.GetCDN()
}
