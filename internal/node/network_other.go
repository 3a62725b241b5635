//go:build !linux

package node

import "syscall"

// setWriteStallTimeout does nothing, because only Linux has TCP_USER_TIMEOUT.
func setWriteStallTimeout(string, string, syscall.RawConn) error { return nil }
