package webtransport

import (
	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

// windowSize is 400 ms of 20 Mbit/s.
const windowSize = 1 << 20

// fixedWindow is a QUIC congestion controller that leaves the rate to the edge's own, which has paced every
// datagram already. The library's Reno takes random loss for congestion, and carries 0.8 Mbit/s at 5% loss.
type fixedWindow struct{}

func (fixedWindow) CanSend(bytesInFlight congestion.ByteCount) bool {
	return bytesInFlight < windowSize
}

func (fixedWindow) GetCongestionWindow() congestion.ByteCount        { return windowSize }
func (fixedWindow) TimeUntilSend(congestion.ByteCount) monotime.Time { return 0 }
func (fixedWindow) HasPacingBudget(monotime.Time) bool               { return true }
func (fixedWindow) InSlowStart() bool                                { return false }
func (fixedWindow) InRecovery() bool                                 { return false }
func (fixedWindow) MaybeExitSlowStart()                              {}
func (fixedWindow) OnRetransmissionTimeout(bool)                     {}
func (fixedWindow) SetMaxDatagramSize(congestion.ByteCount)          {}
func (fixedWindow) SetRTTStatsProvider(congestion.RTTStatsProvider)  {}

func (fixedWindow) OnPacketSent(monotime.Time, congestion.ByteCount, congestion.PacketNumber, congestion.ByteCount, bool) {
}

func (fixedWindow) OnPacketAcked(congestion.PacketNumber, congestion.ByteCount, congestion.ByteCount, monotime.Time) {
}

func (fixedWindow) OnCongestionEvent(congestion.PacketNumber, congestion.ByteCount, congestion.ByteCount) {
}
