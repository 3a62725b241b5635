package node

import (
	"os/exec"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/supervisiontest"
)

func TestNodeIsFencedWhileItsSupervisorIsSilent(t *testing.T) {
	supervisor, files, err := supervision.AttachChannel(&exec.Cmd{}, nil)
	testutil.RequireSuccess(t, err)
	defer supervisor.Close()
	env, changeCount := &Environment{}, 0
	env.Name = "edge-1"
	env.OnAddressChange(func() { changeCount++ })
	link := &env.supervisor
	link.channel = supervisiontest.InheritChannel(t, files)
	held := &loadreport.AddressStatus{Holder: env.Name}
	for _, step := range []struct {
		name                 string
		notice               supervision.Notice
		isHandling, isFenced bool
		heartbeatCount       int64
		changeCount          int
	}{
		{name: "previous release", notice: supervision.Notice{Addresses: held}, heartbeatCount: 100, changeCount: 1},
		{name: "short silence", notice: supervision.Notice{SentLength: 1}, heartbeatCount: maxUnansweredCount - 1, changeCount: 1},
		{name: "busy listener", isHandling: true, heartbeatCount: 100, changeCount: 1},
		{name: "pause", heartbeatCount: 100, isFenced: true, changeCount: 2},
		{name: "end of the pause", changeCount: 3},
	} {
		testutil.RequireSuccess(t, supervisor.SendMessage(step.notice, nil))
		testutil.RequireValue(link.receiveNotice(&supervision.Notice{}))
		link.silence.isHandling.Store(step.isHandling)
		for range step.heartbeatCount {
			link.countHeartbeat()
		}
		if err := env.CheckServiceAddress(); (err != nil) != step.isFenced || changeCount != step.changeCount {
			t.Errorf("%s: got error %v and %d changes, expected isFenced %t and %d", step.name, err, changeCount, step.isFenced, step.changeCount)
		}
	}
}
