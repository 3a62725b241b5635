package supervisor

import (
	"os"
	"syscall"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

// ReportOrphan implements takeover.Node. While the node restarts, the takeover's next probe reports orphan again.
func (l *nodeLink) ReportOrphan(orphan *supervision.Orphan, restored syscall.Conn) {
	if state := l.getProcessState(); state.hasBeenReady {
		_ = state.channel.SendMessage(supervision.Notice{Orphan: orphan}, restored)
	}
}

// handleTakeoverRequest returns false if message is none. Otherwise it closes socket.
func (l *nodeLink) handleTakeoverRequest(message *supervision.Heartbeat, socket *os.File) bool {
	if message.ReturnsConnection {
		if socket != nil {
			l.passAgain(socket)
		}
		return true
	}
	if message.Verdict == nil && !message.NeedsSequenceNumbers {
		return false
	}
	if agent := l.agent.Load(); agent != nil && message.Verdict != nil {
		agent.ApplyVerdict(message.Verdict)
	}
	if socket != nil {
		raw, _ := socket.SyscallConn()           // It fails only for a nil file.
		_ = tcprepair.ExposeSequenceNumbers(raw) // The node tests the result.
		socket.Close()
	}
	return true
}
