package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	errorBatchSize = 16
	// maxErrorBatchCount bounds the time that a flood of ICMP messages takes from one Flush.
	maxErrorBatchCount = 16
)

// errorControl is the control message of one entry of a socket's error queue.
type errorControl struct {
	unix.Cmsghdr
	unix.SockExtendedErr
	offender socketAddress
}

// errorQueue reads what the kernel reports about earlier messages: ICMP errors, which are
// discarded because they are not authenticated, and the completions of MSG_ZEROCOPY.
// Unread entries would fill the receive buffer, and end every Socket.Wait at once.
type errorQueue struct {
	headers  [errorBatchSize]messageHeader
	controls [errorBatchSize]errorControl
	// completedCount messages were sent with MSG_ZEROCOPY, and the kernel copied copiedCount of them nevertheless.
	completedCount, copiedCount int
}

// drainEntries empties the queue.
func (q *errorQueue) drainEntries(socket *Socket) {
	for range maxErrorBatchCount {
		for index := range q.headers {
			q.headers[index].Control = (*byte)(unsafe.Pointer(&q.controls[index]))
			q.headers[index].SetControllen(int(unsafe.Sizeof(errorControl{})))
		}
		count, _ := socket.transferMessages(unix.SYS_RECVMMSG, q.headers[:], unix.MSG_ERRQUEUE)
		for index := range count {
			if entry := &q.controls[index].SockExtendedErr; entry.Origin == unix.SO_EE_ORIGIN_ZEROCOPY {
				// One entry covers the messages numbered Info to Data.
				messageCount := int(entry.Data-entry.Info) + 1
				q.completedCount += messageCount
				if entry.Code == unix.SO_EE_CODE_ZEROCOPY_COPIED {
					q.copiedCount += messageCount
				}
			}
		}
		if count < errorBatchSize {
			break
		}
	}
}
