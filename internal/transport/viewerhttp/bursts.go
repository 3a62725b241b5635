package viewerhttp

import (
	"cmp"
	"errors"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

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

// writeBursts ends each burst with MSG_EOR, across which the kernel joins no buffers. It then sends one burst at each
// pacing timer, even if its own limit is higher. Without a Meter, the bursts are those of the kernel's default.
func (c *viewerConnection) writeBursts(data []byte) (writtenLength int, err error) {
	state := c.bursts
	if state == nil || len(data) <= maxUndividedLength {
		return c.Conn.Write(data)
	}
	info, maxLength := c.getTCPInfo(), 0
	if info.Bytes_sent == 0 { // The connection is closed, or this is its handshake, which the listeners below must see.
		return c.Conn.Write(data)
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
		return c.Conn.Write(data)
	}
	var sendErr error
	err = c.socket.Write(func(descriptor uintptr) (isDone bool) {
		var length int
		length, sendErr = state.sendBursts(int(descriptor), data[writtenLength:], burstLength)
		writtenLength += length
		return !errors.Is(sendErr, unix.EAGAIN)
	})
	return writtenLength, cmp.Or(err, os.NewSyscallError("sendmsg", sendErr))
}

func (s *burstState) sendBursts(descriptor int, data []byte, burstLength int) (sentLength int, err error) {
	for sentLength < len(data) {
		burst, flags := data[sentLength:], unix.MSG_NOSIGNAL
		if missingLength := burstLength - s.openLength; len(burst) >= missingLength {
			burst, flags = burst[:missingLength], flags|unix.MSG_EOR
		}
		length, err := unix.SendmsgN(descriptor, burst, nil, nil, flags)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return sentLength, err
		}
		sentLength, s.openLength = sentLength+length, (s.openLength+length)%burstLength
	}
	return sentLength, nil
}
