package storage

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func newOptions(t *testing.T) Options {
	return Options{Path: t.TempDir(), Failpoints: func(Failpoint) error { return nil }, Logger: slog.New(slog.DiscardHandler)}
}

// useStorage opens the storage, calls use, and returns the terms of the records that it found.
func useStorage(t *testing.T, options Options, use func(*Storage)) (terms []uint64) {
	storage, contents, err := Open(options)
	testutil.RequireSuccess(t, err)
	defer storage.Close()
	use(storage)
	for _, record := range contents.Records {
		terms = append(terms, record.GetTerm())
	}
	return terms
}

func requireTerms(t *testing.T, options Options, expected ...uint64) {
	t.Helper()
	if actual := useStorage(t, options, func(*Storage) {}); !slices.Equal(actual, expected) {
		t.Fatalf("expected records with the terms %v, got %v", expected, actual)
	}
}

func newRecord(term uint64) *replica.Record { return &replica.Record{Term: &term} }

func newSnapshotRecord(term uint64) *replica.Record {
	return &replica.Record{Term: &term, Snapshot: &raftpb.Snapshot{Data: []byte("state")}}
}

func writeRecords(t *testing.T, options Options, records ...*replica.Record) {
	useStorage(t, options, func(storage *Storage) { testutil.RequireSuccess(t, storage.Log.WriteRecords(records)) })
}

func TestSnapshotReplacesEarlierRecords(t *testing.T) {
	options := newOptions(t)
	writeRecords(t, options, newSnapshotRecord(1), newRecord(2))
	writeRecords(t, options, newRecord(3))
	requireTerms(t, options, 1, 2, 3)
	writeRecords(t, options, newRecord(4), newSnapshotRecord(5), newRecord(6))
	requireTerms(t, options, 5, 6)
}

func TestLogContinuesAfterTornRecord(t *testing.T) {
	options := newOptions(t)
	writeRecords(t, options, newSnapshotRecord(1), newRecord(2))
	path := filepath.Join(options.Path, logName)
	data, err := os.ReadFile(path)
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, os.Truncate(path, int64(len(data)-1)))
	writeRecords(t, options, newRecord(3))
	requireTerms(t, options, 1, 3)
}

func TestRepeatedWriteReplacesFailedWrite(t *testing.T) {
	options := newOptions(t)
	writeRecords(t, options, newSnapshotRecord(1))
	var injected error
	options.Failpoints = func(failpoint Failpoint) error {
		if failpoint == BeforeLogSync {
			return injected
		}
		return nil
	}
	useStorage(t, options, func(storage *Storage) {
		injected = syscall.EIO
		if err := storage.Log.WriteRecords([]*replica.Record{newRecord(2)}); !errors.Is(err, injected) {
			t.Errorf("expected %v, got %v", injected, err)
		}
		injected = nil
		testutil.RequireSuccess(t, storage.Log.WriteRecords([]*replica.Record{newRecord(2), newRecord(3)}))
	})
	requireTerms(t, options, 1, 2, 3)
}

func TestOpenRefusesOtherVersionAndSecondProcess(t *testing.T) {
	options := newOptions(t)
	useStorage(t, options, func(*Storage) {
		if _, _, err := Open(options); err == nil || !strings.Contains(err.Error(), "in use") {
			t.Errorf("expected a locked directory, got %v", err)
		}
	})
	testutil.RequireSuccess(t, os.WriteFile(filepath.Join(options.Path, logName), disk.AppendFrame(nil, []byte("version 99")), disk.FileMode))
	if _, _, err := Open(options); err == nil || !strings.Contains(err.Error(), "version 99") {
		t.Errorf("expected an error that names the version, got %v", err)
	}
}

func storeSegment(segments *Segments, text string) error {
	commit, err := segments.ReceiveSegment(strings.NewReader(text), upload.Segment{Digest: media.ComputeDigest([]byte(text)), Length: len(text)})
	if err != nil {
		return err
	}
	return commit()
}

func TestStoringAgainCancelsRemoval(t *testing.T) {
	useStorage(t, newOptions(t), func(storage *Storage) {
		for _, text := range []string{"removed", "kept"} {
			testutil.RequireSuccess(t, storeSegment(storage.Segments, text))
			storage.Segments.ScheduleRemoval(media.ComputeDigest([]byte(text)))
		}
		testutil.RequireSuccess(t, storeSegment(storage.Segments, "kept"))
		testutil.RequireSuccess(t, storage.Segments.RemoveScheduled())
		digests, err := storage.Segments.listDigests()
		if err != nil || !slices.Equal(digests, []media.Digest{media.ComputeDigest([]byte("kept"))}) {
			t.Errorf("expected only the file that was stored again, got %v and %v", digests, err)
		}
	})
}

func TestSegmentsLeaveReservedSpace(t *testing.T) {
	options := newOptions(t)
	options.ReservedSpace = 1 << 60
	useStorage(t, options, func(storage *Storage) {
		if err := storeSegment(storage.Segments, "segment"); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("expected ENOSPC, got %v", err)
		}
		testutil.RequireSuccess(t, storage.Log.WriteRecords([]*replica.Record{newSnapshotRecord(1)}))
	})
}

func FuzzDecodeLog(f *testing.F) {
	f.Add(disk.AppendFrame(disk.AppendFrame(nil, []byte(logFormat)), []byte{0x20, 0x01}))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, intactLength, err := decodeLog(data)
		if err != nil {
			return
		}
		again, againLength, err := decodeLog(data[:intactLength])
		if err != nil || len(again) != len(records) || againLength != intactLength {
			t.Errorf("expected %d records in the intact %d bytes, got %d in %d and %v", len(records), intactLength, len(again), againLength, err)
		}
	})
}

func TestFileWithACorruptInodeIsReplacedUnderAnotherName(t *testing.T) {
	options, segment := newOptions(t), upload.Segment{Digest: media.ComputeDigest([]byte("bytes")), Length: 5}
	corruptPath := filepath.Join(options.Path, segmentsName, segment.Digest.String())
	requireReadable := func(storage *Storage) {
		testutil.RequireSuccess(t, testutil.RequireValue(storage.Segments.OpenSegment(segment.Digest, func() {})).Close())
	}
	isReported := false
	if err := (&SegmentReader{onDamage: func() { isReported = true }}).classifyError(syscall.EBADMSG); !errors.Is(err, ErrDamaged) || !isReported {
		t.Errorf("expected EBADMSG to be reported as damage, got %v and %t", err, isReported)
	}
	useStorage(t, options, func(storage *Storage) {
		// Like a corrupt inode, a directory cannot be replaced by a file.
		testutil.RequireSuccess(t, os.Mkdir(corruptPath, 0o700))
		storage.Segments.statFile = func(path string) (os.FileInfo, error) {
			if path == corruptPath {
				return nil, syscall.EBADMSG
			}
			return os.Lstat(path)
		}
		testutil.RequireSuccess(t, testutil.RequireValue(storage.Segments.ReceiveSegment(strings.NewReader("bytes"), segment))())
		requireReadable(storage)
	})
	// A repair of the file system removes the name.
	testutil.RequireSuccess(t, os.Remove(corruptPath))
	useStorage(t, options, requireReadable)
}

func TestUnreadableSegmentFileIsDamaged(t *testing.T) {
	isReported := false
	reader := &SegmentReader{onDamage: func() { isReported = true }}
	if err := reader.classifyError(&os.PathError{Op: "open", Err: syscall.EACCES}); !errors.Is(err, ErrDamaged) || !isReported {
		t.Errorf("expected a reported ErrDamaged, got %v", err)
	}
}
