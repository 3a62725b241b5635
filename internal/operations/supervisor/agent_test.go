package supervisor

import (
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/lease"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/supervisiontest"
)

func TestProcessWithoutHeartbeatsGivesUpItsAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link nodeLink
		link.recordHeartbeat(supervision.Heartbeat{IsReady: true}, nil)
		startTime := time.Now()
		for _, step := range []struct {
			age      time.Duration
			expected lease.Health
		}{{0, lease.Health{IsRunning: true, IsReady: true}}, {readinessLifetime, lease.Health{IsRunning: true}}, {restartTimeout, lease.Health{}}} {
			if time.Sleep(time.Until(startTime.Add(step.age))); link.GetHealth() != step.expected {
				t.Errorf("%v after a heartbeat: got %+v, expected %+v", step.age, link.GetHealth(), step.expected)
			}
		}
	})
}

// attachReadyProcess returns the process's end of the channel.
func attachReadyProcess(t *testing.T, link *nodeLink) *supervision.Channel {
	channel := supervisiontest.InheritChannel(t, testutil.RequireValue(link.attachProcess(&exec.Cmd{})))
	testutil.RequireSuccess(t, channel.SendMessage(supervision.Heartbeat{IsReady: true}, nil))
	return channel
}

func TestReturnedConnectionReachesTheNextProcess(t *testing.T) {
	var link nodeLink
	exiting, connection := attachReadyProcess(t, &link), testutil.RequireValue(os.Open(os.DevNull))
	defer connection.Close()
	testutil.RequireSuccess(t, exiting.SendMessage(supervision.Heartbeat{ReturnsConnection: true}, connection))
	testutil.WaitUntil(t, "the process counts as closing", func() bool { return link.getProcessState().isClosing })
	link.detachProcess()
	defer link.detachProcess()
	var notice supervision.Notice
	next := attachReadyProcess(t, &link)
	defer time.AfterFunc(time.Minute, func() { next.Close() }).Stop()
	if socket, err := next.ReceiveMessage(&notice); err != nil || socket.Close() != nil || !notice.MayReturn {
		t.Errorf("the next process got %+v, the socket %v and the error %v", notice, socket, err)
	}
}
