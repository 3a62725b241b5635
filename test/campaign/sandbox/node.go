package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/system/process"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// stopTimeout exceeds an edge's drain timeout of 10 s.
const stopTimeout = 30 * time.Second

// Node is one process and its machine. At most one fault may target it at a time.
type Node struct {
	Name   string
	Role   record.Role
	Region string
	// Host is the IP address.
	Host string
	// serviceHost is the service address, or "".
	serviceHost string

	sandbox *Sandbox
	// disk is nil for a role without durable state.
	disk *disk
	// listArguments returns the command line of the next start.
	listArguments  func() []string
	emptyDiskCount int
	// restartCount is the number of `spillway restart` commands for the node.
	restartCount int
	// egress continues the count of MeasureEgress across the deletion of an interface.
	egress struct {
		sync.Mutex
		earlierByteCount   int64
		isInterfaceDeleted bool
	}
	// running is nil while a fault has stopped the process.
	running atomic.Pointer[process.Process]
}

func (n *Node) getPath(extension string) string {
	return filepath.Join(n.sandbox.options.Directory, n.Name+extension)
}

func (n *Node) start() error {
	logFile, err := os.OpenFile(n.getPath(".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := n.newCommand(n.sandbox.GetExecutable(), n.listArguments()...)
	command.Dir = n.sandbox.options.Directory
	command.Env = append(os.Environ(), clockOffsetVariable+"="+n.getPath(".clock"), "SPILLWAY_CLEAR_TEXT_INGEST=1")
	command.Stdout, command.Stderr = logFile, logFile
	child, err := process.Start(command)
	if err != nil {
		return err
	}
	n.running.Store(child)
	go func() {
		exitErr := child.Wait()
		if n.running.CompareAndSwap(child, nil) {
			n.sandbox.recorder.AddFailure("%s exited by itself: %v", n.Name, exitErr)
		}
	}()
	return nil
}

func (n *Node) kill() error {
	if child := n.running.Swap(nil); child != nil {
		child.Kill()
	}
	return nil
}

func (n *Node) terminate() {
	if child := n.running.Swap(nil); child != nil {
		if err := child.Stop(stopTimeout); err != nil {
			n.sandbox.recorder.AddFailure("%s did not exit cleanly after SIGTERM: %v", n.Name, err)
		}
	}
}

func (n *Node) sendSignal(signal syscall.Signal) error {
	child := n.running.Load()
	if child == nil {
		return fmt.Errorf("%s is not running", n.Name)
	}
	// A supervisor must not run while its node is stopped.
	processIDs := n.ListProcessIDs()
	if signal == syscall.SIGCONT {
		slices.Reverse(processIDs)
	}
	var err error
	for _, processID := range processIDs {
		if processID > 0 {
			err = errors.Join(err, syscall.Kill(processID, signal))
		}
	}
	return err
}

// cutPower stops the process before its disk, so that it cannot act on an I/O error.
func (n *Node) cutPower() error {
	if err := n.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	if n.disk == nil {
		return n.kill()
	}
	child := n.running.Swap(nil)
	err := n.disk.cutPower()
	child.Kill()
	return errors.Join(err, n.disk.remount())
}

func (n *Node) setClockOffset(offset time.Duration) error {
	return renameio.WriteFile(n.getPath(".clock"), []byte(strconv.Itoa(int(offset.Seconds()))), 0o600)
}

// GetProcessID returns 0 while the process is stopped.
func (n *Node) GetProcessID() int {
	if child := n.running.Load(); child != nil {
		return child.GetID()
	}
	return 0
}

// MeasureDisk returns the size of the node's files.
func (n *Node) MeasureDisk() int64 {
	if n.disk == nil {
		return 0
	}
	return n.disk.measureData()
}

// BackUpDisk takes the copy that record.FaultOldDisk restores.
func (n *Node) BackUpDisk() error { return n.disk.backUp() }
