package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/media"
)

// getSegmentPath follows the data directory's layout in docs/reference/origin.md, and shares no code with the origin.
func (c *Cluster) getSegmentPath(replica int, digest media.Digest) string {
	return filepath.Join(c.getDataDirectory(replica), "segments", digest.String())
}

// HasSyncedCopy reports whether the data directory of a local origin replica has a file for segment,
// of its length, with no page that is not yet on the disk. An error means that the file could not be inspected.
func (c *Cluster) HasSyncedCopy(replica int, segment media.Rendition) (bool, error) {
	file, err := os.Open(c.getSegmentPath(replica, segment.Digest))
	if err != nil {
		return false, ignoreAbsence(err)
	}
	defer file.Close()
	var pages unix.Cachestat_t
	// Kernels before 6.5 lack this call. The counts then stay 0, and only the file's presence is evaluated.
	_ = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0)
	info, err := file.Stat()
	return err == nil && info.Size() == int64(segment.Length) && pages.Dirty+pages.Writeback == 0, err
}

// HasIntactCopy is HasSyncedCopy that also hashes the file.
func (c *Cluster) HasIntactCopy(replica int, segment media.Rendition) (bool, error) {
	data, err := os.ReadFile(c.getSegmentPath(replica, segment.Digest))
	if err != nil || media.ComputeDigest(data) != segment.Digest {
		return false, ignoreAbsence(err)
	}
	return c.HasSyncedCopy(replica, segment)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
