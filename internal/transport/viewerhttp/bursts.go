package viewerhttp

import (
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// A write of up to maxUndividedLength bytes is about the kernel's smallest burst, and maxBurstLength is its largest.
	maxUndividedLength, maxBurstLength = 3000, 60_000
	// A burst is at most a write divided by burstsPerWrite, which takes 1 ms of the edge's uplink.
	burstsPerWrite = 10
	// burstSettingLifetime lets a running node notice `spillway tune`.
	burstSettingLifetime = time.Second
)

// burstSetting caches tcptuning.HasDefaultBursts for the goroutine that accepts connections.
type burstSetting struct {
	isDefault bool
	readTime  time.Time
}

// newBurstState returns nil if the kernel keeps its bursts short by itself.
func (s *burstSetting) newBurstState() *burstState {
	if time.Since(s.readTime) > burstSettingLifetime {
		s.isDefault, s.readTime = tcptuning.HasDefaultBursts(), time.Now()
	}
	if s.isDefault {
		return nil
	}
	return &burstState{}
}

// burstState belongs to a connection's writer.
type burstState struct {
	sizer pacing.BurstSizer
	// openLength bytes have been written since the end of the previous burst.
	openLength int
}

// writeBursts makes the kernel send one burst at each pacing timer, even if its own limit is higher.
// Without a Meter, the bursts are those of the kernel's default.
func (c *viewerConnection) writeBursts(data []byte) (int, error) {
	if c.duplication.writtenLength.Load() == int64(len(data)) { // The listeners below must see the handshake's first flight.
		return c.Conn.Write(data)
	}
	burstLength := c.chooseBurstLength(len(data))
	if burstLength == 0 {
		return rawsocket.WriteBursts(c.socket, data, 0, 0)
	}
	writtenLength, err := rawsocket.WriteBursts(c.socket, data, burstLength, c.bursts.openLength)
	c.bursts.openLength = (c.bursts.openLength + writtenLength) % burstLength
	return writtenLength, err
}

// chooseBurstLength returns 0 if a write of length bytes needs no division.
func (c *viewerConnection) chooseBurstLength(length int) int {
	state := c.bursts
	if state == nil || length <= maxUndividedLength {
		return 0
	}
	info, maxLength := c.getTCPInfo(), 0
	if info.Bytes_sent == 0 { // The connection is closed, or Linux is older than 4.19.
		return 0
	}
	if c.meter != nil {
		maxLength = c.meter.GetMaxWriteLength() / burstsPerWrite
	}
	burstLength := state.sizer.ChooseLength(pacing.TCPState{
		WrittenLength: info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes), AcknowledgedLength: info.Bytes_acked,
		DeliveredCount: info.Delivered, LostCount: info.Total_retrans - min(info.Dsack_dups, info.Total_retrans),
		PacingRate: int(min(info.Pacing_rate, math.MaxInt32)), PayloadLength: int(info.Snd_mss),
		QueueDelay: time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond,
	}, maxLength)
	if info.Notsent_bytes == 0 || state.openLength >= burstLength {
		state.openLength = 0
	}
	if burstLength > maxBurstLength {
		return 0
	}
	return burstLength
}
