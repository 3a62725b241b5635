package overload

import "time"

const (
	// datagramSize is about what a request takes of a receive buffer.
	datagramSize = 512
	// minBufferSize holds one batch of requests.
	minBufferSize = 64 * datagramSize
)

// BufferLimiter sizes the receive buffer of a socket for new requests. While its queue stands, the buffer holds what the
// node answers in MaxQueueDelay. The kernel then drops the excess, which the node would otherwise read only to discard it.
type BufferLimiter struct {
	// MaxSize is the socket's initial size, in bytes.
	MaxSize int

	// size is 0 without a limit.
	size, answerCount int
	periodStartTime   time.Time
}

// RecordBatch takes the number of answered requests of a batch. It returns the new size of the buffer, or 0 if that stays.
func (l *BufferLimiter) RecordBatch(now time.Time, answerCount int, hasStandingQueue, isDrained bool) (size int) {
	elapsed := now.Sub(l.periodStartTime)
	if l.answerCount += answerCount; elapsed < MaxQueueDelay {
		return 0
	}
	switch {
	case hasStandingQueue:
		size = min(max(l.answerCount*datagramSize*int(MaxQueueDelay)/int(elapsed), minBufferSize), l.MaxSize)
	case isDrained && l.size < l.MaxSize:
		size = min(l.size<<min(elapsed/MaxQueueDelay, 16), l.MaxSize)
	}
	if l.answerCount, l.periodStartTime = 0, now; size != 0 {
		l.size = size
	}
	return size
}
