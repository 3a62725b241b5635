package tsstream

const (
	packetSize = 188
	syncByte   = 0x47
	// payloadFlag and counterMask are in the fourth byte of a packet.
	payloadFlag = 0x10
	counterMask = 0x0f
)

// WriteMPEGTS writes an MPEG-TS segment, after changing its continuity counters in
// place to follow those already written. Each rendition counts its own packets,
// and a player treats a break in the count as a corrupt frame.
func (w *Writer) WriteMPEGTS(segment []byte) error {
	for packet := segment; len(packet) >= packetSize && packet[0] == syncByte; packet = packet[packetSize:] {
		packetID := uint16(packet[1]&0x1f)<<8 | uint16(packet[2])
		counter, isKnown := w.counters[packetID]
		if !isKnown {
			counter = packet[3]
		} else if packet[3]&payloadFlag != 0 {
			counter++
		}
		w.counters[packetID] = counter
		packet[3] = packet[3]&^counterMask | counter&counterMask
	}
	_, err := w.output.Write(segment)
	return err
}
