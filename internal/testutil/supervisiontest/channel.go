// Package supervisiontest puts both ends of a supervision.Channel into one process.
package supervisiontest

import (
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// OfferChannel gives the childFiles of supervision.AttachChannel, which it closes, to the next node that starts in this process.
func OfferChannel(t *testing.T, childFiles []*os.File) {
	t.Setenv("SPILLWAY_SUPERVISOR_DESCRIPTORS", strconv.Itoa(testutil.RequireValue(unix.Dup(int(childFiles[0].Fd())))))
	childFiles[0].Close()
}

// InheritChannel is OfferChannel, and returns the node's end.
func InheritChannel(t *testing.T, childFiles []*os.File) *supervision.Channel {
	OfferChannel(t, childFiles)
	channel, _, err := supervision.InheritChannel()
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { channel.Close() })
	return channel
}
