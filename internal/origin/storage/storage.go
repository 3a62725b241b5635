// Package storage keeps an origin replica's log and segment files in its data directory.
package storage

import (
	"errors"
	"log/slog"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// Failpoint names a step at which a test can stop the process or inject an error.
type Failpoint string

// The failpoints surround every write, sync and acknowledgement.
const (
	BeforeSegmentWrite    Failpoint = "before_segment_write"
	BeforeSegmentSync     Failpoint = "before_segment_sync"
	AfterSegmentSync      Failpoint = "after_segment_sync"
	BeforeLogWrite        Failpoint = "before_log_write"
	BeforeLogSync         Failpoint = "before_log_sync"
	AfterLogSync          Failpoint = "after_log_sync"
	BeforeAcknowledgement Failpoint = "before_acknowledgement"
	AfterAcknowledgement  Failpoint = "after_acknowledgement"
)

// FailpointHook runs at every Failpoint. Its error fails the operation.
type FailpointHook func(Failpoint) error

// Options configures a Storage.
type Options struct {
	Path string
	// ReservedSpace is the free space, in bytes, that segment files leave to the log.
	ReservedSpace int64
	Failpoints    FailpointHook
	Logger        *slog.Logger
}

// Storage is an open data directory.
type Storage struct {
	*disk.Directory
	Log      *Log
	Segments *Segments
}

// Open locks the data directory and returns what it holds.
func Open(options Options) (*Storage, replica.Disk, error) {
	directory, err := disk.OpenDirectory(options.Path)
	if err != nil {
		return nil, replica.Disk{}, err
	}
	storage := &Storage{Directory: directory}
	var contents replica.Disk
	if storage.Log, contents.Records, err = openLog(directory, options); err == nil {
		storage.Segments, contents.Digests, err = openSegments(directory, options)
	}
	if err != nil {
		return nil, replica.Disk{}, errors.Join(err, directory.Close())
	}
	return storage, contents, nil
}
