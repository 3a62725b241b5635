package main

import (
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bolero-sports/spillway/internal/node/telemetry"
)

// openLogQueue replaces the standard error of a server's command with a queue, and returns it.
// The reader of the log can then neither block the process nor end it with SIGPIPE.
func openLogQueue(command *cobra.Command) io.Writer {
	signal.Ignore(syscall.SIGPIPE)
	queue := telemetry.NewLogQueue(command.ErrOrStderr())
	command.Root().SetErr(queue)
	return queue
}

// flushLogQueue flushes the queue of openLogQueue, if the command has opened one.
func flushLogQueue(root *cobra.Command) {
	if queue, isQueue := root.ErrOrStderr().(*telemetry.LogQueue); isQueue {
		queue.Flush()
	}
}
