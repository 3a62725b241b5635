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

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The spool directory holds identityName, knownName/CHANNEL, countsName/CHANNEL and channelsName/CHANNEL/. A channel's
// directory holds one file per record, named by its serial number.
const (
	// migrate.go converts the files of earlier versions as they are loaded.
	spoolVersion = 4
	identityName = "identity"
	channelsName = "channels"
	knownName    = "known"
	countsName   = "counts"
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
	// These are as in Submission.
	Session             uint64        `json:"session,omitempty"`
	SessionName         string        `json:"session_name,omitempty"`
	ContinuedSession    uint64        `json:"continued_session,omitempty"`
	AudioLag            time.Duration `json:"audio_lag,omitempty"`
	HasSharedTimestamps bool          `json:"shared_timestamps,omitempty"`
	HasEndList          bool          `json:"end_list,omitempty"`
	HasStoppedTrack     bool          `json:"stopped_track,omitempty"`
	// HoldDuration is the time from SubmitTime until the record was spooled.
	HoldDuration time.Duration `json:"hold_duration,omitempty"`
	// These are as in upload.Candidate. A late record has the Index of the record whose gaps it fills.
	Index         uint64        `json:"index"`
	EndDelay      time.Duration `json:"end_delay,omitempty"`
	IsOperatorEnd bool          `json:"operator_end,omitempty"`
	// Ordinal counts the session's records that are not late, and so reveals lost ones.
	Ordinal uint64 `json:"ordinal,omitempty"`
	// PreviousIndex is the session's highest Index before the record. Up to version 3, only a late record had it, as LastIndex.
	PreviousIndex uint64 `json:"previous_index,omitempty"`
	LastIndex     uint64 `json:"last_index,omitempty"`
	// FollowsIdle means that the session was idle after PreviousIndex.
	FollowsIdle bool `json:"follows_idle,omitempty"`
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
	// UnspooledCount counts the session's queued records without a file that directly precede the record.
	UnspooledCount uint64 `json:"unspooled_count,omitempty"`
	// RemovedOrdinal is that of the session when the record was written. A full disk leaves knownName behind it.
	RemovedOrdinal uint64 `json:"removed_index,omitempty"`
	// SourceState is that of the Submission, until the record is queued.
	SourceState json.RawMessage `json:"source_state,omitempty"`

	// serial names the record's file, if it has one.
	serial        uint64
	fileLength    int64
	resumesSource bool
	// resetsCadence means that its source time does not follow from its predecessor's.
	resetsCadence bool
	// isRestored means that an earlier process has written the file.
	isRestored bool
	// mayBeStandby is not spooled, because the idle record that resolves it is not either.
	mayBeStandby bool
	// session is nil if the record is pinned.
	session *encoderSession
	// isIdle marks an upload.KindIdle, which has no file.
	isIdle bool
	// contents replaces a file that could not be written, until the record leaves the queue.
	contents []byte
	// delays holds the delays beyond Lag of the records since a pause, newest first. It is empty once the pace is real time again.
	delays []time.Duration
	drift  driftFilter
	// event is the record's EventUpload, or nil before it.
	event *Event
}

// getPreviousOrdinal returns the session's highest Ordinal before the record.
func (r *record) getPreviousOrdinal() uint64 {
	if r.Entry.IsLate {
		return r.Ordinal
	}
	return r.Ordinal - 1
}

// isRemainder reports whether the record has only the audio and cues that follow its session's last pictures.
func (r *record) isRemainder() bool {
	return r.Entry.Duration == media.RemainderDuration && !r.Entry.IsEnd && !slices.ContainsFunc(r.Entry.Renditions, func(rendition media.Rendition) bool { return !rendition.IsGap() })
}

func (r *record) getLength() (length int64) {
	for _, segment := range upload.AppendSegments(nil, r.Entry.Renditions, r.Entry.Tracks...) {
		length += int64(segment.Length)
	}
	return length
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

func readHeader(path string, header any) error { return readFrame(path, maxHeaderLength, header) }

// readFrame decodes the JSON in the first frame of a file.
func readFrame(path string, maxLength int64, header any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxLength))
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
	// The new version keeps an older program from uploading records without their sessions.
	err = s.writeFrames(path, identity{spoolVersion, stored.PublisherID})
	return stored.PublisherID, err
}

// removeChannel deletes the directory of a channel without records.
func (s spool) removeChannel(channel string) error {
	path := s.GetPath(channelsName, channel)
	err := os.RemoveAll(path)
	// A file with a corrupt inode cannot be deleted, but its directory can be renamed.
	if disk.IsDamaged(err) {
		err = os.Rename(path, s.GetPath(fmt.Sprint(damagedPrefix, rand.Uint64())))
	}
	return errors.Join(err, disk.SyncDirectory(s.GetPath(channelsName)))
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
	loaded := &record{SubmitTime: info.ModTime(), SourceTime: info.ModTime().Add(time.Duration(serial)), serial: serial, fileLength: info.Size(), isRestored: true}
	if err := readHeader(path, loaded); err != nil {
		return nil, err
	}
	migrateRecord(loaded)
	loaded.SubmitTime, loaded.SourceTime = restoreTime(loaded.SubmitTime), restoreTime(loaded.SourceTime)
	if err := repairEntry(&loaded.Entry); err != nil {
		err = fmt.Errorf("%s: %w: %w", path, errDamaged, err)
		if convertToGap(&loaded.Entry); repairEntry(&loaded.Entry) != nil {
			return nil, err
		}
		reportDamage(err)
	}
	return loaded, nil
}

// restoreTime returns a stored time, unless it is zero, as one that follows the monotonic clock. The wall clock may have been set back.
func restoreTime(stored time.Time) time.Time {
	if stored.IsZero() {
		return stored
	}
	now := time.Now()
	return now.Add(min(0, stored.Sub(now)))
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
