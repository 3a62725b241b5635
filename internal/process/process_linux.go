package process

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }

// setTimerSlack sets the slack of the calling thread, which its children inherit. 0 restores the default.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // It accepts every value.
}
