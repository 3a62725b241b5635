//go:build !linux

package process

import "syscall"

// setParentDeathSignal does nothing, because the parent-death signal is specific to Linux.
func setParentDeathSignal(*syscall.SysProcAttr) {}
