// Package earlysignal keeps SIGHUP from ending a node while the executable's other packages are initialized.
// Go initializes packages in the order of their paths once their imports are done, so this one must import as little as possible.
package earlysignal

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
)

// reloadableCommands install a handler for SIGHUP, and read their files only after that. So they lose no reload.
var reloadableCommands = []string{"cluster", "origin", "shield", "steering", "edge"}

func init() {
	if len(os.Args) > 1 && slices.Contains(reloadableCommands, os.Args[1]) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
}
