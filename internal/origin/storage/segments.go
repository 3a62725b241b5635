package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

const (
	segmentsName = "segments"
	// copyBufferLength needs 8 write calls for a 2 MB segment, and fits the L2 cache for hashing.
	copyBufferLength = 256 << 10
	// failureMemory is how long a failed write marks the disk as unusable. It outlasts a change of leader.
	failureMemory = 3 * time.Second
	// replacementSuffix follows the digest once for each earlier name that is unusable.
	replacementSuffix = ".new"
	maxNameCount      = 4
)

// ErrDamaged means that a segment's bytes are absent, truncated or do not match its digest.
var ErrDamaged = errors.New("segment is absent or does not match its digest")

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferLength]byte) }}

// Segments holds one file per segment, named by its digest. Its methods are safe for concurrent use.
type Segments struct {
	directory   *disk.Directory
	options     Options
	statFile    func(path string) (os.FileInfo, error)
	lastFailure atomic.Pointer[writeFailure]

	// unlinkMutex is held from the moment a digest leaves removals until its file is gone.
	unlinkMutex   sync.Mutex
	removalsMutex sync.Mutex
	removals      map[media.Digest]struct{}
}

type writeFailure struct {
	time time.Time
	err  error
}

func openSegments(directory *disk.Directory, options Options) (*Segments, []media.Digest, error) {
	if err := disk.CreateDirectory(directory.GetPath(segmentsName)); err != nil {
		return nil, nil, err
	}
	segments := &Segments{directory: directory, options: options, statFile: os.Lstat, removals: make(map[media.Digest]struct{})}
	if err := segments.restoreNames(); err != nil {
		return nil, nil, err
	}
	digests, err := segments.listDigests()
	return segments, digests, err
}

// getPath skips the names whose inodes are corrupt. The file system can neither replace nor remove those until it is repaired.
func (s *Segments) getPath(digest media.Digest) string {
	base := s.directory.GetPath(segmentsName, digest.String())
	for suffixCount := range maxNameCount {
		path := base + strings.Repeat(replacementSuffix, suffixCount)
		if _, err := s.statFile(path); !disk.IsDamaged(err) || errors.Is(err, os.ErrNotExist) {
			return path
		}
	}
	return base
}

// restoreNames moves each replacement file to its getPath, which changes when the file system is repaired or the directory is copied.
func (s *Segments) restoreNames() error {
	files, err := os.ReadDir(s.directory.GetPath(segmentsName))
	for _, file := range files {
		if digest, isSegment := parseFileName(file.Name()); isSegment && strings.HasSuffix(file.Name(), replacementSuffix) {
			if err := os.Rename(s.directory.GetPath(segmentsName, file.Name()), s.getPath(digest)); err != nil && !disk.IsDamaged(err) {
				return err
			}
		}
	}
	return err
}

func parseFileName(name string) (digest media.Digest, isSegment bool) {
	name, _, _ = strings.Cut(name, replacementSuffix)
	err := digest.UnmarshalText([]byte(name))
	return digest, err == nil
}

// listDigests returns the digests of all files. It ignores files with other names.
func (s *Segments) listDigests() ([]media.Digest, error) {
	files, err := os.ReadDir(s.directory.GetPath(segmentsName))
	digests := make([]media.Digest, 0, len(files))
	for _, file := range files {
		if digest, isSegment := parseFileName(file.Name()); isSegment {
			digests = append(digests, digest)
		}
	}
	return digests, err
}

// ReceiveSegment writes the next segment.Length bytes of source to a temporary
// file and verifies them. The caller calls commit exactly once, which makes the
// file durable and visible; it can overlap the next ReceiveSegment.
func (s *Segments) ReceiveSegment(source io.Reader, segment upload.Segment) (commit func() error, err error) {
	if err := s.CheckSpace(segment); err != nil {
		return nil, err
	}
	file, err := s.directory.CreateFile(s.getPath(segment.Digest))
	if err != nil {
		return nil, s.recordFailure(err)
	}
	if err := s.copySegment(file, source, segment); err != nil {
		return nil, errors.Join(err, file.Cleanup())
	}
	return func() error {
		return s.recordFailure(errors.Join(s.commitSegment(file, segment.Digest), file.Cleanup()))
	}, nil
}

// recordFailure records an error of the local disk, and returns it.
func (s *Segments) recordFailure(err error) error {
	if err != nil {
		s.lastFailure.Store(&writeFailure{time.Now(), err})
	}
	return err
}

// GetRecentFailure returns the error of a recent write, or nil. A quota or a failing disk shows only in such errors.
func (s *Segments) GetRecentFailure() error {
	if failure := s.lastFailure.Load(); failure != nil && time.Since(failure.time) < failureMemory {
		return failure.err
	}
	return nil
}

// ProbeDisk records a failure if a segment could not be stored now. It finds a fault without an upload, and
// keeps one on record for as long as it lasts.
func (s *Segments) ProbeDisk() {
	_ = s.recordFailure(s.directory.CheckWritable(segmentsName)) // GetRecentFailure returns the error.
}

// CheckSpace fails if storing segment would use the reserved space.
func (s *Segments) CheckSpace(segment upload.Segment) error {
	freeSpace, err := s.directory.GetFreeSpace()
	if err == nil && freeSpace-int64(segment.Length) < s.options.ReservedSpace {
		return fmt.Errorf("%d bytes are free, of which %d are reserved for the log: %w", freeSpace, s.options.ReservedSpace, syscall.ENOSPC)
	}
	return err
}

func (s *Segments) copySegment(file io.Writer, source io.Reader, segment upload.Segment) error {
	if err := s.options.Failpoints(BeforeSegmentWrite); err != nil {
		return s.recordFailure(err)
	}
	buffer := copyBuffers.Get().(*[copyBufferLength]byte)
	defer copyBuffers.Put(buffer)
	hash := sha256.New()
	for remaining := segment.Length; remaining > 0; remaining -= copyBufferLength {
		// A TLS connection returns 16 KiB per read, which is too little for one write.
		chunk := buffer[:min(remaining, copyBufferLength)]
		if _, err := io.ReadFull(source, chunk); err != nil {
			return fmt.Errorf("receive segment %s: %w", segment.Digest, err)
		}
		hash.Write(chunk)
		if _, err := file.Write(chunk); err != nil {
			return s.recordFailure(err)
		}
	}
	if media.Digest(hash.Sum(nil)) != segment.Digest {
		return fmt.Errorf("receive segment %s: %w", segment.Digest, ErrDamaged)
	}
	return nil
}

func (s *Segments) commitSegment(file *disk.PendingFile, digest media.Digest) error {
	s.cancelRemoval(digest)
	if err := s.options.Failpoints(BeforeSegmentSync); err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return err
	}
	return s.options.Failpoints(AfterSegmentSync)
}

// ScheduleRemoval marks a file for RemoveScheduled, unless it is stored again first. It does no I/O.
func (s *Segments) ScheduleRemoval(digest media.Digest) {
	s.removalsMutex.Lock()
	defer s.removalsMutex.Unlock()
	s.removals[digest] = struct{}{}
}

func (s *Segments) cancelRemoval(digest media.Digest) {
	s.unlinkMutex.Lock()
	defer s.unlinkMutex.Unlock()
	s.removalsMutex.Lock()
	defer s.removalsMutex.Unlock()
	delete(s.removals, digest)
}

// RemoveScheduled deletes the marked files. It does not sync: a file that returns is removed again.
func (s *Segments) RemoveScheduled() error {
	for {
		if isFound, err := s.removeNext(); !isFound || err != nil {
			return err
		}
	}
}

func (s *Segments) removeNext() (isFound bool, err error) {
	s.unlinkMutex.Lock()
	defer s.unlinkMutex.Unlock()
	digest, isFound := s.takeRemoval()
	if !isFound {
		return false, nil
	}
	return true, os.RemoveAll(s.getPath(digest))
}

func (s *Segments) takeRemoval() (media.Digest, bool) {
	s.removalsMutex.Lock()
	defer s.removalsMutex.Unlock()
	for digest := range s.removals {
		delete(s.removals, digest)
		return digest, true
	}
	return media.Digest{}, false
}
