package node

import (
	"fmt"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSupervisorTrafficReachesTheWriteObserver(t *testing.T) {
	supervisor, files, err := supervision.AttachChannel(&exec.Cmd{}, nil)
	testutil.RequireSuccess(t, err)
	t.Setenv("SPILLWAY_SUPERVISOR_DESCRIPTORS", fmt.Sprint(testutil.RequireValue(unix.Dup(int(files[0].Fd())))))
	files[0].Close()
	var link supervisorLink
	link.channel, _, err = supervision.InheritChannel()
	testutil.RequireSuccess(t, err)
	defer link.channel.Close()
	testutil.RequireSuccess(t, supervisor.SendMessage(supervision.Notice{SentLength: 5000}, nil))
	supervisor.Close()
	observedLength := 0
	if link.receiveNotices(func(byteCount int) { observedLength += byteCount }); observedLength != 5000 {
		t.Errorf("the observer got %d bytes, expected 5000", observedLength)
	}
}
