package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

const (
	logName = "log"
	// logFormat is the payload of the first frame. Each further frame is one
	// record. It also versions the commands, the snapshot and the directory layout.
	logFormat = "spillway origin log, version 9"
	// minPreallocation holds the clock steps of over 4 hours, which expire segments on a disk that other files have filled.
	minPreallocation = 8 << 20
)

// Each version only adds fields and commands, so an older log needs only a new first frame.
var olderLogFormats = []string{
	"spillway origin log, version 1", "spillway origin log, version 2", "spillway origin log, version 3", "spillway origin log, version 4",
	"spillway origin log, version 5", "spillway origin log, version 6", "spillway origin log, version 7", "spillway origin log, version 8",
}

// Log is the file of a replica's records. It is not safe for concurrent use.
type Log struct {
	directory  *disk.Directory
	failpoints FailpointHook
	// length is the end of the last synced record.
	length int64
	// allocatedLength is the end of the last preallocation, which is at most maxPreallocation beyond length.
	allocatedLength, maxPreallocation int64
	// isLengthUnknown is set while a failed rewrite may have replaced the file.
	isLengthUnknown bool
}

// openLog returns the records before the first damaged one. To a replica,
// which recovers on every start, a damaged log is no worse than an old one.
func openLog(directory *disk.Directory, options Options) (*Log, []*replica.Record, error) {
	path := directory.GetPath(logName)
	data, err := os.ReadFile(path)
	if disk.IsDamaged(err) && !errors.Is(err, os.ErrNotExist) {
		options.Logger.Warn("discarding the unreadable log", "error", err)
		data = nil
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	records, intactLength, err := decodeLog(data)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	if intactLength < len(data) {
		options.Logger.Warn("discarding the damaged end of the log", "path", path, "offset", intactLength, "bytes", len(data)-intactLength)
	}
	log := &Log{directory: directory, failpoints: options.Failpoints, length: int64(intactLength), maxPreallocation: options.ReservedSpace}
	if len(records) > 0 {
		if format, frames, _ := disk.CutFrame(data[:intactLength]); string(format) != logFormat {
			return log, records, log.replaceFrames(frames)
		}
		// An earlier process may have written records without syncing them.
		err = log.appendFrames(nil)
	}
	return log, records, err
}

func decodeLog(data []byte) (records []*replica.Record, intactLength int, err error) {
	payload, rest, isIntact := disk.CutFrame(data)
	if !isIntact {
		return nil, 0, nil
	}
	if string(payload) != logFormat && !slices.Contains(olderLogFormats, string(payload)) {
		return nil, 0, fmt.Errorf("format must be %q, got %.64q", logFormat, payload)
	}
	for {
		if payload, rest, isIntact = disk.CutFrame(rest); !isIntact {
			return records, len(data) - len(rest), nil
		}
		record := &replica.Record{}
		if err := proto.Unmarshal(payload, record); err != nil {
			return nil, 0, fmt.Errorf("record %d: %w", len(records), err)
		}
		if record.GetSnapshot() != nil {
			records = nil
		}
		records = append(records, record)
	}
}

// WriteRecords makes records durable with one sync. After an error, the caller
// repeats the call with the same records, and possibly later ones.
func (l *Log) WriteRecords(records []*replica.Record) error {
	var frames []byte
	isRewrite := false
	for _, record := range records {
		if record.GetSnapshot() != nil {
			frames, isRewrite = frames[:0], true
		}
		payload, err := proto.Marshal(record)
		if err != nil {
			return fmt.Errorf("encode log record: %w", err)
		}
		frames = disk.AppendFrame(frames, payload)
	}
	if err := l.failpoints(BeforeLogWrite); err != nil {
		return err
	}
	write := l.appendFrames
	if isRewrite {
		write = l.writeSnapshot
	}
	if err := write(frames); err != nil {
		return fmt.Errorf("write %d bytes to the log: %w", len(frames), err)
	}
	return nil
}

// writeSnapshot appends frames, which begin with a snapshot, if the disk has no space for a new file.
func (l *Log) writeSnapshot(frames []byte) error {
	err := l.replaceFrames(frames)
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && l.length > 0 && !l.isLengthUnknown {
		return l.appendFrames(frames)
	}
	return err
}

func (l *Log) replaceFrames(frames []byte) error {
	frames = append(disk.AppendFrame(nil, []byte(logFormat)), frames...)
	file, err := l.directory.CreateFile(l.directory.GetPath(logName))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // OpenDirectory removes a file that remains.
	if _, err := file.Write(frames); err != nil {
		return err
	}
	l.isLengthUnknown, l.allocatedLength = true, 0
	if err := file.Commit(); err != nil {
		return err
	}
	return l.finishWrite(int64(len(frames)))
}

// appendFrames overwrites whatever a failed write has left. After a failed
// sync the kernel may have dropped those pages, so a second sync alone would not do.
func (l *Log) appendFrames(frames []byte) error {
	file, err := os.OpenFile(l.directory.GetPath(logName), os.O_WRONLY|os.O_APPEND, disk.FileMode)
	if err != nil {
		return err
	}
	defer file.Close()
	// Any truncation frees the preallocated blocks.
	if info, err := file.Stat(); err != nil || info.Size() != l.length {
		if err := file.Truncate(l.length); err != nil {
			return err
		}
		l.allocatedLength = 0
	}
	if _, err := file.Write(frames); err != nil {
		return err
	}
	if err := l.failpoints(BeforeLogSync); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return l.finishWrite(l.length + int64(len(frames)))
}

func (l *Log) finishWrite(length int64) error {
	if err := l.failpoints(AfterLogSync); err != nil {
		return err
	}
	l.length, l.isLengthUnknown = length, false
	l.preallocateSpace()
	return nil
}

// preallocateSpace keeps room for clock steps and two snapshots. The log also works without, so it ignores a failure.
func (l *Log) preallocateSpace() {
	end := l.length + min(minPreallocation+2*l.length, l.maxPreallocation)
	if end-l.allocatedLength > (end-l.length)/8 && preallocateFile(l.directory.GetPath(logName), end) == nil {
		l.allocatedLength = end
	}
}
