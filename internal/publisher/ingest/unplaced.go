package ingest

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/bolero-sports/spillway/internal/system/disk"
)

const (
	// maxUnplacedLength and maxUnplacedCount bound the unplaced files of all channels. The oldest yields to a new one.
	maxUnplacedLength = 256 << 20
	maxUnplacedCount  = 1024
	// maxUnplacedNameLength leaves room for the time within a file name of 255 bytes.
	maxUnplacedNameLength = 200
)

// unplacedError is the reason for which a segment that was answered with status 200 is in no entry.
type unplacedError struct {
	file upload
	err  error
}

func (e *unplacedError) Error() string { return e.file.formatPath() + ": " + e.err.Error() }

// unplacedStore keeps such segments for an operator.
type unplacedStore struct {
	mutex     sync.Mutex
	directory string
}

// keepFile writes the bytes of file, and returns their path.
func (s *unplacedStore) keepFile(channel string, file upload) (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := errors.Join(disk.CreateDirectory(s.directory), s.freeSpace(len(file.body))); err != nil {
		return "", err
	}
	name := url.PathEscape(strings.ReplaceAll(channel+"/"+file.formatPath(), "/", "_"))
	name = file.arrivalTime.UTC().Format("20060102T150405.000000000Z_") + name[max(0, len(name)-maxUnplacedNameLength):]
	path := filepath.Join(s.directory, name)
	return path, errors.Join(renameio.WriteFile(path, file.body, 0o600), disk.SyncDirectory(s.directory))
}

// freeSpace removes the oldest files until one of length fits the limits.
func (s *unplacedStore) freeSpace(length int) error {
	entries, err := os.ReadDir(s.directory)
	for index, entry := range slices.Backward(entries) {
		if info, err := entry.Info(); err == nil {
			length += int(info.Size())
		}
		if length > maxUnplacedLength || len(entries)-index >= maxUnplacedCount {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}
