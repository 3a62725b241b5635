package tcppath

// After a takeover, several edges send from one address. Each then marks its packets with a TTL above Linux's default.
const (
	defaultTTL = 64
	// EdgeMarkCount leaves one step for the router between the edges and the Forwarder.
	EdgeMarkCount = 255 - defaultTTL - 1
	ttlOffset     = ipOffset + 8
	synFlag       = 0x02
)

// GetMarkingTTL returns the TTL with which a machine one hop from the Forwarder sets Train.MarkedEdge to edge, modulo EdgeMarkCount.
func GetMarkingTTL(edge int) int { return defaultTTL + 2 + edge%EdgeMarkCount }

// getMarkedEdge reads only a SYN-ACK, because the edges that probe a connection do not serve it.
func (f frame) getMarkedEdge() int {
	if f[tcpFlagsOffset]&synFlag == 0 {
		return -1
	}
	return int(f[ttlOffset]) - defaultTTL - 1
}
