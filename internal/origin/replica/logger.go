package replica

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger sends the library's output to the debug level. The replica logs the changes that concern an operator.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
