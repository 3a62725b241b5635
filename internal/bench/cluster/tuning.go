package cluster

import (
	"os"

	"github.com/bolero-sports/spillway/internal/system/tcptuning"
)

// AllowLargeBursts is tcptuning.AllowLargeBursts in the calling thread's network namespace. It does nothing with
// Options.HasDefaultTCP, or for another program, which may be an earlier version that does not limit its bursts.
func (c *Cluster) AllowLargeBursts() (restore func() error, err error) {
	if running, err := os.Executable(); err != nil || c.options.HasDefaultTCP || c.options.Executable != running {
		return func() error { return nil }, err
	}
	return tcptuning.AllowLargeBursts()
}
