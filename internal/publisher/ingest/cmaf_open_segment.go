package ingest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/system/disk"
)

// The fragments of a track's open segment are appended to a file, so that they survive a crash of the process. No response has
// acknowledged them, so the file is not synced. Each record has its length, its checksum, its time and its bytes.
const (
	openSegmentPrefix, openSegmentExtension = "open", ".fragments"
	recordHeaderLength                      = 16
)

func (c *channel) getOpenSegmentPath(key fileKey) string {
	return strings.TrimSuffix(c.getFormatStatePath(openSegmentPrefix, key), ".json") + openSegmentExtension
}

// storeOpenSegment appends what the file lacks. The caller holds the mutex of track.
func (c *channel) storeOpenSegment(track *cmafTrack) {
	segment := track.State.GetOpenSegment()
	if len(segment) <= track.storedLength {
		return
	}
	flags, added := os.O_WRONLY|os.O_APPEND, segment[track.storedLength:]
	if track.storedLength == 0 {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	file, err := os.OpenFile(c.getOpenSegmentPath(track.Key), flags, disk.FileMode)
	if track.storedLength = len(segment); err == nil {
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(added))), crc32.ChecksumIEEE(added))
		_, err = file.Write(slices.Concat(binary.BigEndian.AppendUint64(header, uint64(time.Now().UnixNano())), added))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		// A later record would follow a hole.
		track.storedLength = MaxUploadLength
		c.reporter.reportError(c.name, fmt.Errorf("a crash would lose the open segment of a CMAF track: %w", err))
	}
}

// removeOpenSegment precedes the upload of the segment, which the next process must not repeat in part. The caller holds the mutex of track.
func (c *channel) removeOpenSegment(track *cmafTrack) {
	if track.storedLength == 0 {
		return
	}
	track.storedLength = 0
	if err := os.RemoveAll(c.getOpenSegmentPath(track.Key)); err != nil {
		c.reporter.reportError(c.name, err)
	}
}

// restoreOpenSegment gives track the intact records of the previous process.
func (c *channel) restoreOpenSegment(track *cmafTrack) error {
	path := c.getOpenSegmentPath(track.Key)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	var segment []byte
	var arrivalTime time.Time
	rest := data
	for len(rest) >= recordHeaderLength {
		length := recordHeaderLength + int(binary.BigEndian.Uint32(rest))
		if length <= recordHeaderLength || length > len(rest) || crc32.ChecksumIEEE(rest[recordHeaderLength:length]) != binary.BigEndian.Uint32(rest[4:]) {
			break
		}
		arrivalTime = time.Unix(0, int64(binary.BigEndian.Uint64(rest[8:])))
		segment, rest = append(segment, rest[recordHeaderLength:length]...), rest[length:]
	}
	if err = errors.Join(err, track.State.RestoreOpenSegment(segment, arrivalTime)); err != nil {
		return errors.Join(fmt.Errorf("%s is unreadable, and is discarded: %w", path, err), os.RemoveAll(path))
	}
	if track.storedLength = len(segment); len(rest) > 0 {
		return os.Truncate(path, int64(len(data)-len(rest)))
	}
	return nil
}

// cutRestoredSegments completes those whose encoder has not reconnected.
func (c *registeredChannel) cutRestoredSegments() {
	c.mutex.Lock()
	isClosed := c.isClosed
	c.mutex.Unlock()
	c.cmaf.mutex.Lock()
	tracks := slices.Collect(maps.Values(c.cmaf.tracks))
	c.cmaf.mutex.Unlock()
	for _, track := range tracks {
		track.mutex.Lock()
		request := &cmafRequest{target: c, track: track, sender: track.Sender}
		if !isClosed && track.owner == nil && track.State.IsRestored() {
			track.owner = request
		}
		track.mutex.Unlock()
		if err := request.updateTrack(false, (*translate.CMAFTrack).EndRequest); err != nil && !errors.Is(err, errTrackReplaced) {
			c.reporter.reportError(c.name, err)
		}
	}
}

// awaitReconnects gives the encoders of a channel that has just been opened one segment duration to complete their segments.
func (c *registeredChannel) awaitReconnects() {
	for _, track := range c.cmaf.tracks {
		if track.State.IsRestored() {
			time.AfterFunc(c.options.SegmentDuration, c.cutRestoredSegments)
			return
		}
	}
}
