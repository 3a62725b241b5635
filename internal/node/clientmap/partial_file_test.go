package clientmap_test

import (
	"errors"
	"net/netip"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestPrefixFileIsNotReadWhileItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deployment := newDeployment(t)
		export := testutil.RequireValue(os.OpenFile(deployment.Regions[2].ClientPrefixFile, os.O_WRONLY|os.O_APPEND, 0))
		if _, err := clientmap.Load(deployment, nil); err == nil || !strings.Contains(err.Error(), "is open for writing") {
			t.Errorf("got the error %v, expected one that names the writer", err)
		}
		time.AfterFunc(time.Second, func() {
			testutil.RequireValue(export.WriteString("172.16.0.0/12\n"))
			export.Close()
		})
		if clients := testutil.RequireValue(clientmap.Load(deployment, nil)); !clients.MayUseRegion("isp", netip.MustParseAddr("172.16.0.1")) {
			t.Error("the last prefix of an export that has ended meanwhile is missing")
		}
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
