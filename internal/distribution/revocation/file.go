package revocation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// fileName, in a replica's data directory, has a frame with fileFormat, and then frames of records.
	fileName   = "revocations"
	fileFormat = "spillway revocations 1"
	// maxUploadLength bounds a POST of records, and so the bytes that one sync puts ahead of a segment's.
	maxUploadLength    = 1 << 20
	maxClockDifference = time.Minute
)

// File keeps a List on an origin replica's disk. It is safe for concurrent use.
type File struct {
	list      *List
	directory *disk.Directory
	logger    *slog.Logger

	// mutex guards the file and savedCursor.
	mutex sync.Mutex
	// savedCursor follows the records that are synced. If it is of another log, the file must be replaced.
	savedCursor Cursor
}

// OpenFile merges the saved records into list. Those after a corrupt frame return from the other replicas.
func OpenFile(directory *disk.Directory, list *List, logger *slog.Logger) (*File, error) {
	f := &File{list: list, directory: directory, logger: logger}
	data, err := os.ReadFile(directory.GetPath(fileName))
	if errors.Is(err, os.ErrNotExist) {
		return f, nil
	} else if err != nil && !disk.IsDamaged(err) {
		return nil, err
	}
	fileLength := len(data)
	payload, data, isIntact := disk.CutFrame(data)
	if isIntact && string(payload) != fileFormat {
		return nil, fmt.Errorf("%s must have the format %q, got %.40q", directory.GetPath(fileName), fileFormat, payload)
	}
	for isIntact && len(data) > 0 {
		payload, data, isIntact = disk.CutFrame(data)
		if err := list.Merge(payload, time.Now()); err != nil {
			return nil, fmt.Errorf("%s: %w", directory.GetPath(fileName), err)
		}
	}
	if end := list.GetState().End; !isIntact {
		logger.Warn("the file of revocations is truncated or corrupt; the other replicas restore it", "path", directory.GetPath(fileName))
	} else if fileLength <= 2*end.Offset {
		f.savedCursor = end
	}
	return f, nil
}

// Run saves what the list gains from other nodes, until ctx is cancelled.
func (f *File) Run(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; {
		changed := f.list.changed.Watch()
		err := f.syncRecords()
		if err != nil && !hasFailed {
			f.logger.Error("cannot save revocations", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			_ = wait.Sleep(ctx, retryInterval)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// ServeHTTP takes a POST of records, and answers once they are synced.
func (f *File) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	records := bytes.NewBuffer(make([]byte, 0, min(request.ContentLength, maxUploadLength)+bytes.MinRead))
	_, err := records.ReadFrom(http.MaxBytesReader(writer, request.Body, maxUploadLength))
	if err == nil {
		err = checkCallerClock(request)
	}
	if err == nil {
		err = f.list.mergeUpTo(MaxLength, records.Bytes(), time.Now())
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := f.syncRecords(); err != nil {
		http.Error(writer, "save revocations: "+err.Error(), http.StatusServiceUnavailable)
	}
}

// checkCallerClock refuses a caller that has computed expiry times from a wrong clock. They might already have passed.
func checkCallerClock(request *http.Request) error {
	if callerTime, err := http.ParseTime(request.Header.Get("Date")); err == nil && time.Since(callerTime).Abs() > maxClockDifference {
		return fmt.Errorf("the clocks of the caller and the replica must be within %v, got a difference of %v", maxClockDifference, time.Since(callerTime).Abs().Round(time.Second))
	}
	return nil
}

// syncRecords returns once the file has every record that the list had at the call.
func (f *File) syncRecords() (err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch end := f.list.GetState().End; {
	case f.savedCursor == end:
	case f.savedCursor.LogID == end.LogID:
		err = f.extendFile()
	default:
		err = f.replaceFile()
	}
	if err != nil {
		f.savedCursor = Cursor{} // The file may end in a partial frame.
	}
	return err
}

func (f *File) extendFile() error {
	file, err := os.OpenFile(f.directory.GetPath(fileName), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.writePages(file), file.Close())
}

func (f *File) replaceFile() error {
	file, err := f.directory.CreateFile(f.directory.GetPath(fileName))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // The next start removes a file that remains.
	if _, err := file.Write(disk.AppendFrame(nil, []byte(fileFormat))); err != nil {
		return err
	}
	if err := f.writePages(file.File); err != nil {
		return err
	}
	return file.Commit()
}

// writePages appends the records after savedCursor. It syncs each page, so that a segment's sync never queues behind more.
func (f *File) writePages(file *os.File) error {
	buffer := make([]byte, disk.FrameHeaderLength)
	for {
		var next Cursor
		if buffer, next = f.list.readPage(buffer[:disk.FrameHeaderLength], f.savedCursor); next == f.savedCursor {
			return nil
		}
		copy(buffer, disk.NewFrameHeader(buffer[disk.FrameHeaderLength:]))
		if _, err := file.Write(buffer); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		f.savedCursor = next
	}
}
