package ingest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
)

const (
	// maxCMAFTrackCount bounds the tracks of all encoders of one channel.
	maxCMAFTrackCount = 4 * maxTrackCount
	// minAudioOnlyCount segments without a video track make a stream audio-only.
	minAudioOnlyCount = 4
	// cmafMultivariantPath is that of the playlist which declares one encoder's tracks.
	cmafMultivariantPath = "cmaf.m3u8"
	cmafFilePrefix       = "track"
)

var (
	errTrackReplaced = errors.New("a later request has the same track: give each encoder its own directory @ID, as in /ingest/CHANNEL/@backup/Streams(video.cmfv)")
	// unsafeCharacters are those that a track's directory does not have.
	unsafeCharacters = regexp.MustCompile(`(?i)streams\(|\)$|[^\w-]`)
	boxTypePattern   = regexp.MustCompile(`^[ -~]{4}$`)
)

// cmafTrack is one track of DASH-IF CMAF ingest. Its exported fields are stored.
type cmafTrack struct {
	Key fileKey `json:"key"`
	// mutex guards the fields up to storedLength, and is held while the track's files are added to the channel.
	mutex sync.Mutex
	State translate.CMAFTrack `json:"state"`
	// owner is the latest request, and Sender its sender.
	owner  *cmafRequest
	Sender uint32 `json:"sender,omitempty"`
	// storedLength is that of the open segment in its file.
	storedLength int
	// hasRestartedPeer is set by the encoder's other tracks, and moves to State with the next fragment.
	hasRestartedPeer atomic.Bool

	// The mutex of the table guards these. declaration is a copy of that in State.
	declaration translate.Declaration
	headerTime  time.Time
	// UseTime is the time of the latest header or segment. A write needs both mutexes.
	UseTime time.Time `json:"use_time"`
	// restartTime is the headerTime of the encoder process that has sent the track's first segment.
	restartTime time.Time
	// firstSegmentTime is when the track's first segment was sent.
	firstSegmentTime time.Time
	requestCount     int
}

// cmafTable holds the tracks of one channel.
type cmafTable struct {
	mutex  sync.Mutex
	tracks map[fileKey]*cmafTrack
}

// parseTrackKey returns the track of an upload to path. Without an @ID, its sender tells it from the track of another encoder.
func parseTrackKey(path string, sender uint32) fileKey {
	key := parseFileKey(path)
	if match := cmafTrackPath.FindStringIndex(key.Path); match != nil {
		key.Path = strings.TrimSuffix(key.Path[:match[1]], "/")
	}
	return fileKey{cmp.Or(key.ID, fmt.Sprintf("@cmaf-%08x", sender)), key.Path}
}

func formatTrackDirectory(path string) string {
	name := strings.Trim(unsafeCharacters.ReplaceAllString(path, "_"), "_")
	return fmt.Sprintf("%.64s-%04x", name, uint16(crc32.ChecksumIEEE([]byte(path))))
}

func (c *channel) hasCMAFTrack(key fileKey) bool {
	c.cmaf.mutex.Lock()
	defer c.cmaf.mutex.Unlock()
	return c.cmaf.tracks[key] != nil
}

// acquireCMAFTrack returns a track that stays in the table until its requestCount is 0.
func (c *channel) acquireCMAFTrack(key fileKey) (*cmafTrack, error) {
	c.cmaf.mutex.Lock()
	defer c.cmaf.mutex.Unlock()
	if c.cmaf.tracks[key] == nil {
		if len(c.cmaf.tracks) >= maxCMAFTrackCount {
			oldest := slices.MinFunc(slices.Collect(maps.Values(c.cmaf.tracks)), func(a, b *cmafTrack) int {
				return cmp.Or(cmp.Compare(a.requestCount, b.requestCount), a.UseTime.Compare(b.UseTime))
			})
			if oldest.requestCount > 0 {
				return nil, fmt.Errorf("a channel must have at most %d CMAF tracks in progress", maxCMAFTrackCount)
			}
			delete(c.cmaf.tracks, oldest.Key)
			c.removeFormatState(cmafFilePrefix, oldest.Key)
			c.removeOpenSegment(oldest)
		}
		c.cmaf.tracks[key] = &cmafTrack{Key: key, State: translate.CMAFTrack{Directory: formatTrackDirectory(key.Path)}}
	}
	c.cmaf.tracks[key].requestCount++
	return c.cmaf.tracks[key], nil
}

// restoreCMAFTracks reads the tracks that the previous process has stored.
func (c *channel) restoreCMAFTracks() error {
	c.cmaf.tracks = map[fileKey]*cmafTrack{}
	return readFormatStates(c, cmafFilePrefix, func(track *cmafTrack) {
		track.declaration, c.cmaf.tracks[track.Key] = track.State.Declaration, track
		if err := c.restoreOpenSegment(track); err != nil {
			c.reporter.reportError(c.name, err)
		}
	})
}

// declareTracks records the state of updated, whose mutex the caller holds, and returns the multivariant playlist of its encoder.
// That omits the tracks that have stopped, and those of an earlier process. It is nil while the header of the first video track may be about to arrive.
func (t *cmafTable) declareTracks(updated *cmafTrack, hasHeader bool) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Silence counts until the track's previous upload, because all tracks can have had an outage since.
	previousTime := updated.UseTime
	if updated.declaration, updated.UseTime = updated.State.Declaration, time.Now(); hasHeader {
		updated.headerTime = updated.UseTime
	} else if playlist := &updated.State.Playlist; playlist.FirstSequence == 0 && len(playlist.Listings) == 1 {
		updated.restartTime, updated.firstSegmentTime = updated.headerTime, updated.UseTime
	}
	var declarations []translate.Declaration
	for _, track := range t.tracks {
		timeout := pendingTimeout
		if track.declaration.Kind == translate.KindText {
			timeout = maxOutage
		}
		if track.Key.ID == updated.Key.ID && (previousTime.Sub(track.UseTime) < timeout || updated.UseTime.Sub(updated.headerTime) < timeout) &&
			(track.requestCount > 0 || !track.UseTime.Before(updated.restartTime) || updated.restartTime.Sub(track.firstSegmentTime) < reorderWindow) {
			declarations = append(declarations, track.declaration)
		}
	}
	// The lookahead of a video encoder can delay its header beyond the first segments of the audio.
	if playlist := &updated.State.Playlist; playlist.FirstSequence == 0 && len(playlist.Listings) < minAudioOnlyCount &&
		!slices.ContainsFunc(declarations, func(track translate.Declaration) bool { return track.Kind == translate.KindVideo }) {
		return nil
	}
	slices.SortFunc(declarations, func(a, b translate.Declaration) int { return cmp.Compare(a.PlaylistURI, b.PlaylistURI) })
	return translate.RenderMultivariant(declarations)
}

// cmafRequest is one POST to a track, which can have a single fragment or last as long as the stream.
type cmafRequest struct {
	target *registeredChannel
	track  *cmafTrack
	sender uint32
	// chargedLength is its part of target.uploadMemory.
	chargedLength int
}

// receiveCMAF adds the fragments in body to the channel as they arrive. All are durable when it returns.
func receiveCMAF(target *registeredChannel, key fileKey, sender uint32, body io.Reader) (err error) {
	r := &cmafRequest{target: target, sender: sender}
	if !target.hasCMAFTrack(key) {
		// The rest of an earlier encoder precedes the segments of a new one.
		target.cutRestoredSegments()
	}
	if r.track, err = target.acquireCMAFTrack(key); err != nil {
		return err
	}
	defer func() {
		target.uploadMemory.addLength(-r.chargedLength)
		target.cmaf.mutex.Lock()
		defer target.cmaf.mutex.Unlock()
		r.track.requestCount--
	}()
	// An encoder that reconnects replaces a connection whose failure this side may not have noticed.
	r.track.mutex.Lock()
	r.track.owner, r.track.Sender, r.track.State.TargetDuration = r, sender, target.options.SegmentDuration
	r.track.State.DiscardPartialFragment()
	r.track.mutex.Unlock()
	for err == nil {
		var box []byte
		if box, err = r.readBox(body); err == nil {
			err = r.updateTrack(string(box[4:8]) == "moov", func(state *translate.CMAFTrack) error { return r.addBox(state, box) })
		}
	}
	endErr := r.updateTrack(false, (*translate.CMAFTrack).EndRequest)
	r.track.mutex.Lock()
	defer r.track.mutex.Unlock()
	// The response also acknowledges the fragments that wait for their video.
	if len(r.track.State.Further.Held) > 0 {
		target.writeFormatState(cmafFilePrefix, r.track.Key, r.track)
	}
	if errors.Is(err, io.EOF) {
		return endErr
	}
	return err
}

// addBox passes a restart of the track on to the encoder's other tracks, so that all of them join the new session.
func (r *cmafRequest) addBox(state *translate.CMAFTrack, box []byte) error {
	boxType, restartCount := string(box[4:8]), state.RestartCount
	if boxType == "mdat" {
		state.HasRestartedPeer = r.track.hasRestartedPeer.Swap(false)
	}
	err := state.AddBox(boxType, box)
	if table := &r.target.cmaf; state.RestartCount != restartCount {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		for _, peer := range table.tracks {
			if peer != r.track && peer.Key.ID == r.track.Key.ID {
				peer.hasRestartedPeer.Store(true)
			}
		}
	}
	return err
}

// readBox returns io.EOF if body ends before a box. It has charged the channel for each part before it allocates that.
func (r *cmafRequest) readBox(body io.Reader) ([]byte, error) {
	const headerLength = 8
	box := make([]byte, headerLength)
	if _, err := io.ReadFull(body, box); errors.Is(err, io.EOF) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("upload is incomplete before the header of a box: %w", err)
	}
	length := int(binary.BigEndian.Uint32(box))
	if boxType := box[4:]; !boxTypePattern.Match(boxType) || length < headerLength {
		return nil, fmt.Errorf("CMAF track must consist of MP4 boxes with a 32-bit size of at least %d, got the type %q and the size %d", headerLength, boxType, length)
	} else if length > MaxUploadLength {
		return nil, fmt.Errorf("box %s has the size %d: %w", boxType, length, errTooLarge)
	}
	rest, release, err := readBody(io.LimitReader(body, int64(length-headerLength)), r.target.uploadMemory)
	if release(); err == nil && len(rest) < length-headerLength {
		err = fmt.Errorf("upload is incomplete: box %s has %d of its %d bytes", box[4:], headerLength+len(rest), length)
	}
	return slices.Concat(box, rest), err
}

// updateTrack calls update, and adds the files that it has completed to the channel.
func (r *cmafRequest) updateTrack(hasHeader bool, update func(*translate.CMAFTrack) error) error {
	track, c := r.track, r.target.channel
	track.mutex.Lock()
	defer track.mutex.Unlock()
	if track.owner != r {
		return errTrackReplaced
	}
	restartCount := track.State.RestartCount
	err := update(&track.State)
	defer c.storeOpenSegment(track)
	if length := track.State.CountBufferedBytes(); r.target.uploadMemory.addLength(length - r.chargedLength) {
		r.chargedLength = length
	} else {
		err = cmp.Or(err, errOutOfMemory)
	}
	if track.State.Further.TakeLoss() {
		c.reporter.reportOmissions(c.name, []string{fmt.Sprintf("audio in the CMAF track %s that no video fragment has followed", track.Key.Path)})
	}
	files := track.State.TakeFiles()
	if hasHeader = hasHeader && err == nil; len(files) == 0 && !hasHeader {
		// The open segment of a restarted encoder must not be restored to the earlier one's numbers.
		if track.State.RestartCount != restartCount && len(track.State.GetOpenSegment()) > 0 {
			c.writeFormatState(cmafFilePrefix, track.Key, track)
		}
		return err
	}
	if len(files) > 0 {
		c.removeOpenSegment(track)
	}
	if !track.State.IsCarried() {
		c.reporter.reportOmissions(c.name, []string{fmt.Sprintf("the CMAF track %s, whose handler %q is neither video, audio nor subtitles", track.Key.Path, track.State.Declaration.Kind)})
	}
	if multivariant := c.cmaf.declareTracks(track, hasHeader); len(files) > 0 && multivariant != nil {
		files = slices.Insert(files, 0, translate.File{Path: cmafMultivariantPath, Body: multivariant})
	}
	err = cmp.Or(err, r.target.addFiles(track.Key.ID, r.sender, files))
	c.writeFormatState(cmafFilePrefix, track.Key, track)
	return err
}
