//go:build !linux

package process

import (
	"syscall"
	"time"
)

// setParentDeathSignal does nothing, because the parent-death signal is specific to Linux.
func setParentDeathSignal(*syscall.SysProcAttr) {}

// setTimerSlack does nothing, because timer slack is specific to Linux.
func setTimerSlack(time.Duration) {}
