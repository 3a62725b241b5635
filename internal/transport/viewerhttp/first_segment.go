package viewerhttp

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/transport/tlsrecord"
)

const (
	// firstReceiveWindow is in bytes. A first segment is paced at that length per round trip, and at least at minFirstSegmentRate
	// bytes/s. A faster flight only queues, and the kernel finds a loss in it later (journal/hls-join-losses.md).
	firstReceiveWindow, minFirstSegmentRate = 80_000, 10e6 / 8
	// unlimitedPacingRate is the kernel's value for no limit.
	unlimitedPacingRate = -1
)

// firstSegmentSchedule selects the bytes of a join on a long path that are sent twice (journal/hls-join-floor.md). A new
// receiver's window is about 80 kB, so a first segment of 100 kB has two flights. A loss in the first 24 kB would delay the
// second flight, and a loss in that would need a third. The losses between are repaired meanwhile, and copies would only queue.
var firstSegmentSchedule = [...]struct {
	offset   int
	priority int
}{{24_000, 0}, {82_000, tcptuning.DuplicatePriority}, {150_000, 0}}

// firstSegmentWriter applies firstSegmentSchedule. Only Write uses writtenLength and stepCount.
type firstSegmentWriter struct {
	writtenLength, stepCount int
	// hasEnded is set once the viewer has acknowledged its first segment.
	hasEnded atomic.Bool
	hello    helloWait
	probe    requestProbe
}

// startFirstSegment follows the accept of a join on a long path.
func (c *viewerConnection) startFirstSegment(roundTrip time.Duration) {
	c.duplication.firstSegment = &firstSegmentWriter{}
	c.setMaxPacingRate(int(max(firstReceiveWindow/roundTrip.Seconds(), minFirstSegmentRate)))
	c.startHelloWait(roundTrip)
}

func (c *viewerConnection) setMaxPacingRate(byteRate int) {
	rawsocket.SetOption(c.socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, byteRate) // It fails only for a closed socket.
}

// writeFirstSegment waits for the kernel at each step of the schedule, because a packet gets its priority when it is sent.
func (c *viewerConnection) writeFirstSegment(data []byte) (totalLength int, err error) {
	w := c.duplication.firstSegment
	if w.writtenLength == 0 && len(data) > 0 {
		if totalLength = c.endHelloWait(); totalLength > 0 && data[0] != byte(tlsrecord.TypeHandshake) {
			if _, err := c.Conn.Write(helloFragmentEnd); err != nil {
				return 0, err
			}
			totalLength = 0
		}
		data, w.writtenLength = data[totalLength:], totalLength
	}
	for w.stepCount < len(firstSegmentSchedule) && !w.hasEnded.Load() {
		step := firstSegmentSchedule[w.stepCount]
		if w.writtenLength+len(data) <= step.offset {
			break
		}
		length, err := c.Conn.Write(data[:step.offset-w.writtenLength])
		if data, totalLength, w.writtenLength = data[length:], totalLength+length, w.writtenLength+length; err == nil {
			err = c.waitUntilSent()
		}
		if err != nil {
			return totalLength, err
		}
		if c.setPriority(step.priority); w.hasEnded.Load() {
			c.setPriority(0)
		}
		if w.stepCount++; w.stepCount == 1 {
			c.countTuning()
		} else if w.stepCount == len(firstSegmentSchedule) {
			c.setMaxPacingRate(unlimitedPacingRate)
		}
	}
	length, err := c.Conn.Write(data)
	w.writtenLength += length
	return totalLength + length, err
}

// waitUntilSent returns once the kernel has sent every written byte, or with the error of the write deadline.
func (c *viewerConnection) waitUntilSent() error {
	return c.socket.Write(func(descriptor uintptr) (isDone bool) {
		// These calls fail only for a closed socket. A poll that finds the socket unwritable makes the kernel report when that changes.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1)
		if readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0); readyCount == 0 && err == nil {
			return false
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentLength)
		return true
	})
}

// endFirstSegment follows the acknowledgement of the first segment.
func (c *viewerConnection) endFirstSegment() {
	if w := c.duplication.firstSegment; w != nil {
		w.hasEnded.Store(true)
		c.setMaxPacingRate(unlimitedPacingRate)
	}
	c.endDuplication()
}
