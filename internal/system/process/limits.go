package process

import (
	"math"
	"syscall"
)

// GetFileLimit returns the number of files that this process may open. The Go runtime has raised it to the hard limit.
func GetFileLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, math.MaxInt32))
}
