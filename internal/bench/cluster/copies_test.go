package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCopyIsNotMissingWithoutFileDescriptors(t *testing.T) {
	c := &Cluster{scenario: loadScenario(t, "kickoff.yaml"), options: Options{Directory: t.TempDir()}}
	data := []byte("segment")
	segment := media.Rendition{Length: len(data), Digest: media.ComputeDigest(data)}
	expectResult := func(expected bool, expectedErr error) {
		t.Helper()
		for _, inspect := range []func(int, media.Rendition) (bool, error){c.HasSyncedCopy, c.HasIntactCopy} {
			if hasCopy, err := inspect(0, segment); hasCopy != expected || !errors.Is(err, expectedErr) {
				t.Errorf("got %t and error %v, expected %t and %v", hasCopy, err, expected, expectedErr)
			}
		}
	}
	expectResult(false, nil)
	path := c.getSegmentPath(0, segment.Digest)
	testutil.RequireSuccess(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file := testutil.RequireValue(os.Create(path))
	testutil.RequireValue(file.Write(data))
	testutil.RequireSuccess(t, errors.Join(file.Sync(), file.Close()))
	expectResult(true, nil)

	var limit syscall.Rlimit
	testutil.RequireSuccess(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	testutil.RequireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	expectResult(false, syscall.EMFILE)
	testutil.RequireSuccess(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
}
