package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// maintenanceInterval is the period of free space checks and file removal.
	maintenanceInterval = 200 * time.Millisecond
	// probeInterval is the period of test writes. It is below the time for which storage remembers a failure.
	probeInterval = time.Second
	// absenceTimeout is the time for which a part of the data directory may be absent, as during a move that is undone.
	absenceTimeout = 10 * time.Second
	// scrubRate, in bytes per second, verifies a 15 GB window in 8 minutes with under 2% of a core.
	scrubRate = 32 << 20
)

// RemoveFile implements replica.Host.
func (s *server) RemoveFile(digest media.Digest) { s.storage.Segments.ScheduleRemoval(digest) }

// ArchiveDisk implements replica.Host.
func (s *server) ArchiveDisk(name string) {
	s.RunInBackground(func() func() {
		for stopErr := s.lifetime.Err(); stopErr == nil; stopErr = wait.Sleep(s.lifetime, probeInterval) {
			path, err := s.storage.Archive(name)
			if err == nil {
				s.env.Logger.Warn("data_directory held a foreign log, which is archived; copying the current one", "archive", path)
				return s.replica.HandleDiskArchived
			}
			s.env.Logger.Error("data_directory holds a foreign log, which cannot be archived", "error", err)
		}
		return func() {}
	})
}

func (s *server) maintainDisk(ctx context.Context) {
	wasFull, probe, lastPresentTime := false, rate.Sometimes{Interval: probeInterval}, time.Now()
	for stopErr := ctx.Err(); stopErr == nil; stopErr = wait.Sleep(ctx, maintenanceInterval) {
		removalErr := s.storage.Segments.RemoveScheduled()
		freeSpace, spaceErr := s.storage.GetFreeSpace()
		if err := errors.Join(removalErr, spaceErr); err != nil {
			s.env.Logger.Error("disk maintenance failed", "error", err)
		}
		probe.Do(s.storage.Segments.ProbeDisk)
		writeErr := s.storage.Segments.GetRecentFailure()
		isFull := freeSpace < int64(s.settings.MinFreeSpace) || writeErr != nil
		if isFull && !wasFull {
			s.env.Logger.Error("disk is full or failing; the replica refuses uploads", "free_bytes", freeSpace, "error", writeErr)
		} else if wasFull && !isFull {
			s.env.Logger.Info("disk has free space; the replica accepts uploads", "free_bytes", freeSpace)
		}
		wasFull = isFull
		s.metrics.freeSpace.Set(float64(freeSpace))
		if isFull && writeErr == nil {
			writeErr = fmt.Errorf("%d bytes are free, which is below origin.min_free_space", freeSpace)
		}
		archiveCount := s.storage.CountArchives()
		s.updateReplica(func() {
			s.replica.SetDiskFull(isFull)
			s.diskError, s.archiveCount, s.lastMaintenanceTime = writeErr, archiveCount, time.Now()
			if err := errors.Join(writeErr, s.logQueue.writeError); !errors.Is(err, os.ErrNotExist) {
				lastPresentTime = time.Now()
			} else if time.Since(lastPresentTime) > absenceTimeout {
				s.requestStop(fmt.Errorf("%w: %w", errFilesRemoved, err))
			}
		})
	}
}

// openSegment opens a file that the replica holds, and has the replica refetch it if it proves damaged.
func (s *server) openSegment(digest media.Digest) (*storage.SegmentReader, error) {
	var isPresent bool
	if s.updateReplica(func() { isPresent = s.replica.HasFile(digest) }); !isPresent {
		return nil, storage.ErrDamaged
	}
	return s.storage.Segments.OpenSegment(digest, func() {
		s.updateReplica(func() {
			// A file that has expired since the first check is not damaged.
			if s.replica.HasFile(digest) {
				s.env.Logger.Warn("segment file is damaged; fetching another copy", "digest", digest)
				s.metrics.damagedFiles.Inc()
				s.replica.HandleFileDamaged(digest)
			}
		})
	})
}

// verifyFile returns the number of bytes that it has read.
func (s *server) verifyFile(digest media.Digest) (int64, error) {
	reader, err := s.openSegment(digest)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	return io.Copy(io.Discard, reader)
}

// scrubFiles finds damaged and deleted files that nobody reads, before their other copies are needed.
func (s *server) scrubFiles(ctx context.Context) {
	limiter := rate.NewLimiter(scrubRate, media.MaxSegmentLength)
	for stopErr := ctx.Err(); stopErr == nil; stopErr = wait.Sleep(ctx, s.settings.ScrubInterval) {
		var digests []media.Digest
		s.updateReplica(func() { digests = s.replica.ListFiles() })
		for _, digest := range digests {
			byteCount, err := s.verifyFile(digest)
			if err != nil && !errors.Is(err, storage.ErrDamaged) {
				s.env.Logger.Error("segment file cannot be verified", "error", err)
			}
			if limiter.WaitN(ctx, min(int(byteCount), limiter.Burst())) != nil {
				return
			}
		}
	}
}
