package clientmap_test

import (
	"errors"
	"net/netip"
	"os"
	"testing"

	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestIdleWriterOfAPrefixFileDoesNotPreventAStart(t *testing.T) {
	deployment := newDeployment(t)
	export := testutil.RequireValue(os.OpenFile(deployment.Regions[2].ClientPrefixFile, os.O_WRONLY|os.O_APPEND, 0))
	defer export.Close()
	testutil.RequireValue(export.WriteString("172.16.0.0/12\n"))
	clients, err := clientmap.Load(deployment, nil)
	testutil.RequireSuccess(t, err)
	if !clients.MayUseRegion("isp", netip.MustParseAddr("172.16.0.1")) {
		t.Error("the last prefix of the file is missing")
	}
}

// See journal/bug-partly-written-prefix-file.md.
func TestPrefixFileIsNotReloadedWhileItIsWritten(t *testing.T) {
	deployment := newDeployment(t)
	previous := testutil.RequireValue(clientmap.Load(deployment, nil))
	export := testutil.RequireValue(os.Create(deployment.Regions[2].ClientPrefixFile))
	defer export.Close()
	testutil.RequireValue(export.WriteString("10.9.0.0/16\n"))
	testutil.ExpectFailure(t, "truncated-prefix-file-is-accepted", "is accepted", func() error {
		if _, err := clientmap.Load(deployment, previous); err == nil {
			return errors.New("the first line of a running export is accepted as the whole list")
		}
		return nil
	})
}

// See journal/bug-partly-written-prefix-file.md.
func TestPrefixFileOfAFailedExportIsRejected(t *testing.T) {
	deployment := newDeployment(t)
	previous := testutil.RequireValue(clientmap.Load(deployment, nil))
	testutil.RequireSuccess(t, os.Truncate(deployment.Regions[2].ClientPrefixFile, int64(len("10.9.0.0/16\n"))))
	testutil.ExpectFailure(t, "truncated-prefix-file-is-accepted", "is accepted", func() error {
		if _, err := clientmap.Load(deployment, previous); err == nil {
			return errors.New("the first line of the file is accepted as the whole list")
		}
		return nil
	})
}
