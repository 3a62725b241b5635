package remux

// Fields of an MPEG-TS packet header.
const (
	unitStartFlag = 0x40
	payloadFlag   = 0x10
	counterMask   = 0x0f
	nullPID       = 0x1fff
)

func getPID(packet []byte) uint16 { return uint16(packet[1]&0x1f)<<8 | uint16(packet[2]) }

// Counters holds the last continuity counter of each packet ID in an MPEG-TS stream.
type Counters map[uint16]byte

// Advance records the counters of segment, and reports whether they continue those recorded before.
func (c Counters) Advance(segment []byte) (isContinuous bool) {
	isContinuous = true
	c.visitPackets(segment, func(packet []byte, expected byte) { isContinuous = isContinuous && packet[3]&counterMask == expected })
	return isContinuous
}

// Renumber changes the counters of segment in place to continue those recorded before.
func (c Counters) Renumber(segment []byte) {
	c.visitPackets(segment, func(packet []byte, expected byte) { packet[3] = packet[3]&^counterMask | expected })
}

func (c Counters) visitPackets(segment []byte, visit func(packet []byte, expected byte)) {
	for packet := range listPackets(segment) {
		pid := getPID(packet)
		if previous, isKnown := c[pid]; isKnown && pid != nullPID {
			if packet[3]&payloadFlag != 0 {
				previous++
			}
			visit(packet, previous&counterMask)
		}
		c[pid] = packet[3] & counterMask
	}
}
