package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The spool directory holds identityName, knownName/CHANNEL, countsName/CHANNEL and channelsName/CHANNEL/. A channel's
// directory holds numberingName and one file per record, named by its serial number.
const (
	// Each version only adds fields, so a file of an earlier one is also valid.
	spoolVersion  = 3
	identityName  = "identity"
	channelsName  = "channels"
	numberingName = "numbering"
	knownName     = "known"
	countsName    = "counts"
	// damagedPrefix begins the name of a channel's directory that could not be deleted.
	damagedPrefix = "damaged-"
	// maxHeaderLength exceeds the JSON of any valid record.
	maxHeaderLength = upload.MaxEncodedEntryLength + MaxSourceStateLength
	// diskRetryInterval limits the warnings about a full or failing disk.
	diskRetryInterval = time.Second
)

var errDamaged = errors.New("file is truncated or corrupt")

// record is a submission in the spool. Its file is a frame with this JSON and a frame per segment.
type record struct {
	Version int `json:"version"`
	// Index is the position in the channel's submissions. The channel's numbering maps it to a sequence number.
	Index uint64 `json:"index"`
	// LastIndex is the channel's highest Index when a late record was submitted. If only
	// late records outlive a process, it keeps the next one from using an index again.
	LastIndex uint64 `json:"last_index,omitempty"`
	// IsPinned makes Index the sequence number, for segments whose bytes depend on it.
	IsPinned bool         `json:"pinned,omitempty"`
	Entry    upload.Entry `json:"entry"`
	// SubmitTime is when the source had the segments. assignSourceTime sets the other four.
	SubmitTime time.Time `json:"submit_time,omitzero"`
	SourceTime time.Time `json:"source_time,omitzero"`
	IsInBurst  bool      `json:"in_burst,omitempty"`
	// Shortfall is how much shorter the segment is than its predecessor, as before a splice or an end.
	Shortfall time.Duration `json:"shortfall,omitempty"`
	// Lag is how far the encoder has fallen behind its source without a pause.
	Lag time.Duration `json:"lag,omitempty"`
	// UnspooledCount counts the queued records without a file that directly precede the record.
	UnspooledCount uint64 `json:"unspooled_count,omitempty"`
	// RemovedIndex is the highest Index that had left the queue when the record was written. A full disk leaves knownName behind it.
	RemovedIndex uint64 `json:"removed_index,omitempty"`
	// SourceState is that of the Submission, until the record is queued.
	SourceState json.RawMessage `json:"source_state,omitempty"`

	// serial names the record's file, if it has one.
	serial        uint64
	fileLength    int64
	resumesSource bool
	// isRestored means that an earlier process has received the segments, and this one has submitted them.
	isRestored bool
	// yieldsLease marks an end or a gap in place of which a standby may have segments.
	yieldsLease bool
	// maySkipTime is set when the record is queued, and isSkipPermitted once it need not wait for another publisher.
	maySkipTime, isSkipPermitted bool
	// contents replaces a file that could not be written, until the record leaves the queue.
	contents []byte
	// delays holds the delays beyond Lag of the records since a pause, newest first. It is empty once the pace is real time again.
	delays []time.Duration
	drift  driftFilter
	// uploadStart is the time of the EventUpload for Entry.Sequence, or zero before it.
	uploadStart time.Time
}

// getPreviousIndex returns the channel's highest Index when the record was submitted.
func (r *record) getPreviousIndex() uint64 {
	if r.Entry.IsLate {
		return r.LastIndex
	}
	return r.Index - 1
}

func (r *record) getLength() (length int64) {
	for _, segment := range upload.AppendSegments(nil, r.Entry.Renditions, r.Entry.Tracks...) {
		length += int64(segment.Length)
	}
	return length
}

// numbering maps the indexes from FirstIndex on to sequence numbers. It is
// synced before any upload uses it, so that a repeated upload has the same number.
type numbering struct {
	FirstIndex    uint64 `json:"first_index"`
	FirstSequence uint64 `json:"first_sequence"`
	// Reservation holds the gaps before FirstSequence.
	Reservation upload.Reservation `json:"reservation,omitzero"`
}

func (n numbering) hasIndex(index uint64) bool { return n != numbering{} && index >= n.FirstIndex }

// selectEarliest returns n if next continues it, as after a restart, and else next. n holds up to lastIndex.
func (n numbering) selectEarliest(lastIndex uint64, next numbering) numbering {
	if n.hasIndex(next.FirstIndex) && next.FirstIndex <= lastIndex+1 && next.FirstSequence-next.FirstIndex == n.FirstSequence-n.FirstIndex {
		return n
	}
	return next
}

type identity struct {
	Version     int    `json:"version"`
	PublisherID uint64 `json:"publisher_id"`
}

// retryDiskErrors repeats operation until it returns something other than the error of a system call.
// Returning that would end the process, and with it the uploads that free the disk.
func retryDiskErrors(ctx context.Context, logger *slog.Logger, operation func() error) error {
	for {
		err := operation()
		if _, isDiskError := errors.AsType[syscall.Errno](err); !isDiskError {
			return err
		}
		logger.Warn("spool access failed; retrying", "error", err)
		if err := wait.Sleep(ctx, diskRetryInterval); err != nil {
			return err
		}
	}
}

// spool performs the file operations of a Publisher.
type spool struct{ *disk.Directory }

// encodeFrames returns the parts of a frame that holds header as JSON, and of a frame per segment.
func encodeFrames(header any, segments ...[]byte) ([][]byte, error) {
	document, err := json.Marshal(header)
	if err != nil {
		return nil, err
	}
	parts := [][]byte{disk.AppendFrame(nil, document)}
	for _, segment := range segments {
		parts = append(parts, disk.NewFrameHeader(segment), segment)
	}
	return parts, nil
}

// writeFrames durably replaces path with the result of encodeFrames.
func (s spool) writeFrames(path string, header any, segments ...[]byte) error {
	parts, err := encodeFrames(header, segments...)
	if err != nil {
		return err
	}
	return s.WriteFile(path, parts...)
}

func readHeader(path string, header any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxHeaderLength))
	if err != nil {
		return err
	}
	document, _, isIntact := disk.CutFrame(data)
	if !isIntact {
		return fmt.Errorf("%s: %w", path, errDamaged)
	}
	if err := json.Unmarshal(document, header); err != nil {
		return fmt.Errorf("%s: %w: %w", path, errDamaged, err)
	}
	return nil
}

func isAbsentOrDamaged(err error) bool {
	return errors.Is(err, errDamaged) || disk.IsDamaged(err)
}

// loadPublisherID returns the ID that lets a restarted publisher continue its channels at once.
func (s spool) loadPublisherID() (uint64, error) {
	path := s.GetPath(identityName)
	var stored identity
	err := readHeader(path, &stored)
	switch {
	case isAbsentOrDamaged(err):
		stored.PublisherID = rand.Uint64()
	case err != nil || stored.Version == spoolVersion:
		return stored.PublisherID, err
	case stored.Version > spoolVersion:
		return 0, fmt.Errorf("%s: version must be at most %d, got %d", path, spoolVersion, stored.Version)
	}
	// The new version keeps an older program from uploading records without their tracks or keys.
	err = s.writeFrames(path, identity{spoolVersion, stored.PublisherID})
	return stored.PublisherID, err
}

// removeChannel deletes the directory of a channel without records. Its indexes start again, so its numbering must not outlive them.
func (s spool) removeChannel(channel string) error {
	path := s.GetPath(channelsName, channel)
	err := os.RemoveAll(path)
	// A file with a corrupt inode cannot be deleted, but its directory can be renamed.
	if disk.IsDamaged(err) {
		err = os.Rename(path, s.GetPath(fmt.Sprint(damagedPrefix, rand.Uint64())))
	}
	return errors.Join(err, disk.SyncDirectory(s.GetPath(channelsName)))
}

func (s spool) getNumberingPath(channel string) string {
	return s.GetPath(channelsName, channel, numberingName)
}

func (s spool) getRecordPath(channel string, serial uint64) string {
	return s.GetPath(channelsName, channel, fmt.Sprintf("%020d", serial))
}

// loadRecords returns a channel's intact records, and the serial numbers of those with a damaged header, in the order of submission.
func (s spool) loadRecords(channel string, reportDamage func(error)) (records []*record, damagedSerials []uint64, err error) {
	files, err := os.ReadDir(s.GetPath(channelsName, channel))
	if isAbsentOrDamaged(err) {
		reportDamage(err)
	} else if err != nil {
		return nil, nil, err
	}
	for _, file := range files {
		serial, err := strconv.ParseUint(file.Name(), 10, 64)
		if err != nil {
			continue
		}
		switch loaded, err := s.loadRecord(channel, serial, reportDamage); {
		case isAbsentOrDamaged(err):
			reportDamage(err)
			damagedSerials = append(damagedSerials, serial)
		case err != nil:
			return nil, nil, err
		default:
			records = append(records, loaded)
		}
	}
	return records, damagedSerials, nil
}

// loadRecord returns a record that the origin accepts as valid. An earlier version may have spooled one that it refuses.
func (s spool) loadRecord(channel string, serial uint64, reportDamage func(error)) (*record, error) {
	path := s.getRecordPath(channel, serial)
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	// The records of earlier versions have no times.
	loaded := &record{SubmitTime: info.ModTime(), SourceTime: info.ModTime().Add(time.Duration(serial)), serial: serial, fileLength: info.Size()}
	if err := readHeader(path, loaded); err != nil {
		return nil, err
	}
	// The clock may have been set back. From here on, the times follow the monotonic clock.
	now := time.Now()
	loaded.SubmitTime, loaded.SourceTime = now.Add(min(0, loaded.SubmitTime.Sub(now))), now.Add(min(0, loaded.SourceTime.Sub(now)))
	if err := repairEntry(&loaded.Entry); err != nil {
		err = fmt.Errorf("%s: %w: %w", path, errDamaged, err)
		if convertToGap(&loaded.Entry); repairEntry(&loaded.Entry) != nil {
			return nil, err
		}
		reportDamage(err)
	}
	return loaded, nil
}

// readSegments returns the entry of a record and its segments in upload order. A damaged segment becomes a gap.
func (s spool) readSegments(stored *record, reportDamage func(error)) (upload.Entry, [][]byte, error) {
	path := s.getRecordPath(stored.Entry.Channel, stored.serial)
	if stored.getLength() == 0 {
		return stored.Entry, nil, nil
	}
	data := stored.contents
	if data == nil {
		var err error
		if data, err = os.ReadFile(path); err != nil && !isAbsentOrDamaged(err) {
			return upload.Entry{}, nil, err
		}
	}
	_, data, _ = disk.CutFrame(data)
	entry := stored.Entry
	descriptions := detachSegments(&entry)
	var segments [][]byte
	for index := range descriptions.CountSegments() {
		length := descriptions.GetSegment(index).Length
		segment, _, isIntact := disk.CutFrame(data)
		if !isIntact || len(segment) != length {
			segment = nil
			reportDamage(fmt.Errorf("%s: segment %d: %w", path, index, errDamaged))
			markGap(descriptions.GetSegment(index))
		}
		segments = append(segments, segment)
		data = data[min(len(data), disk.FrameHeaderLength+length):]
	}
	slices.Reverse(segments[:len(entry.Renditions)])
	return entry, segments, nil
}
