package webtransport

// sendQueueLength is the capacity of the library's queue of packets for WriteTo.
const sendQueueLength = 8

// sendWaker repairs a lost wake-up. If the send queue is full, and gets room before the library has looked again,
// the connection sleeps until its probe timeout. One wake-up in each sendQueueLength packets prevents that.
type sendWaker struct {
	stream interface {
		SetPriority(urgency int8, isIncremental bool)
	}
	isIncremental bool
}

// wakeConnection changes the priority of the only stream. That sends nothing, and no other call only wakes the connection.
func (w *sendWaker) wakeConnection() {
	w.isIncremental = !w.isIncremental
	w.stream.SetPriority(0, w.isIncremental)
}
