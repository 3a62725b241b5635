package translate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media/remux"
)

const (
	// timeTolerance exceeds the rounding of sample durations, and cutTolerance also the length of an audio frame.
	timeTolerance, cutTolerance = time.Millisecond, 100 * time.Millisecond
	// A segment is cut without a keyframe once it has maxSegmentDuration or maxSegmentLength.
	maxSegmentDuration, maxSegmentLength = 30 * time.Second, 15 << 20
	// maxRememberedCount fragments are recognized if an encoder repeats them after it has reconnected.
	// An equal fragment from over maxRepeatAge and three of its durations ago is from an encoder that reads the same file again.
	maxRememberedCount, maxRepeatAge = 512, 10 * time.Second
	// MaxHeaderLength bounds a track's header, and the boxes that precede a moof box.
	MaxHeaderLength = 64 << 10
)

// ErrMissingHeader asks for the track's header, which an encoder then sends again.
var ErrMissingHeader = errors.New("boxes ftyp and moov of the track must precede its first fragment")

var trackKinds = map[string]Kind{"vide": KindVideo, "soun": KindAudio, "text": KindText, "subt": KindText}

// File is an upload of an HLS push. Its path is relative to the encoder's directory.
type File struct {
	Path string
	Body []byte
	// RestoredTime is zero, or when the previous process has received the file's end.
	RestoredTime time.Time
}

// CMAFTrack cuts the boxes of one track of DASH-IF CMAF ingest into segments. Its exported fields must survive a restart.
type CMAFTrack struct {
	// Directory has its files, and needs no escaping in a URI.
	Directory   string      `json:"directory"`
	InitSection []byte      `json:"init_section"`
	Declaration Declaration `json:"declaration"`
	Playlist    Playlist    `json:"playlist"`
	// End is the decode time after the last fragment, and Remembered has the newest fragments.
	End        time.Duration `json:"end"`
	Remembered []uint32      `json:"remembered,omitempty"`
	// SentLength and SentDuration give the mean bitrate.
	SentLength   int64         `json:"sent_length,omitempty"`
	SentDuration time.Duration `json:"sent_duration,omitempty"`
	Further      FurtherTracks `json:"further,omitzero"`
	// TargetDuration is the least duration of a segment, unless the keyframes are over half of that apart.
	TargetDuration time.Duration `json:"-"`
	// HasRestartedPeer means that another track of the encoder has restarted since the previous fragment of this one.
	HasRestartedPeer bool `json:"-"`
	// RestartCount increases whenever the track's numbers begin again.
	RestartCount int `json:"-"`

	header *remux.TrackHeader
	// prefix holds the boxes of the next header or fragment, and fragment is nil until those include a moof box.
	prefix     []byte
	fragment   *remux.FragmentInfo
	hasSamples bool
	// segment holds the complete fragments from segmentStart on.
	segment      []byte
	segmentStart time.Duration
	// syncTime is the start of the last fragment with a keyframe, and syncInterval the time since the one before, or 0.
	syncTime, syncInterval time.Duration
	hasSync, hasChunks     bool
	// isDeclared is set once the files have included the initialization section.
	isDeclared bool
	// followsHeader is set from a header until the next fragment with samples.
	followsHeader bool
	// isInLastSegment is set by the brand lmsg, which marks all fragments up to the end of the request or the next header.
	isInLastSegment bool
	// restoredTime is as in File, for segment.
	restoredTime time.Time
	files        []File
}

// CountBufferedBytes returns the length of the boxes that are in no File yet.
func (t *CMAFTrack) CountBufferedBytes() int {
	return len(t.prefix) + len(t.segment) + len(t.Further.Held) + len(t.Further.repeated)
}

// TakeFiles returns the files that are complete, in the order in which an HLS encoder uploads them.
func (t *CMAFTrack) TakeFiles() (files []File) {
	files, t.files = t.files, nil
	return files
}

// AddBox takes the next top-level box. After an error, call EndRequest.
func (t *CMAFTrack) AddBox(boxType string, box []byte) error {
	if t.fragment != nil && boxType != "mdat" {
		return fmt.Errorf("box mdat must follow box moof, got %q", boxType)
	}
	switch boxType {
	case "ftyp":
		if t.prefix = box; t.isInLastSegment {
			t.endTrack()
		}
	case "moov":
		return t.addHeader(box)
	case "moof":
		return t.beginFragment(box)
	case "mdat":
		return t.endFragment(box)
	case "mfra":
		t.endTrack()
	case "styp", "sidx", "prft", "emsg":
		if t.prefix = append(t.prefix, box...); len(t.prefix) > MaxHeaderLength {
			return fmt.Errorf("boxes before box moof must have at most %d bytes, got %d", MaxHeaderLength, len(t.prefix))
		}
	}
	return nil
}

func (t *CMAFTrack) endTrack() {
	t.cutSegment()
	t.Further.discardHeld()
	if t.isInLastSegment = false; !t.Playlist.IsEnded && len(t.Playlist.Listings) > 0 {
		t.Playlist.IsEnded = true
		t.files = append(t.files, File{Path: t.Declaration.PlaylistURI, Body: t.Playlist.Render()})
	}
}

// EndRequest makes a segment of the complete fragments, because the response acknowledges them. It returns an error if it discards the beginning of another.
func (t *CMAFTrack) EndRequest() (err error) {
	if t.cutSegment(); t.fragment != nil {
		err = errors.New("box mdat must follow box moof, got the end of the upload")
	}
	if t.DiscardPartialFragment(); t.isInLastSegment {
		t.endTrack()
	}
	return err
}

// DiscardPartialFragment forgets the boxes of a header or fragment that its connection has not completed.
func (t *CMAFTrack) DiscardPartialFragment() { t.prefix, t.fragment = nil, nil }

func (t *CMAFTrack) addHeader(moov []byte) error {
	section := append(t.prefix, moov...) //nolint:gocritic // t.prefix is replaced.
	if t.prefix = nil; len(section) > MaxHeaderLength || string(section[4:8]) != "ftyp" {
		return fmt.Errorf("box ftyp must precede box moov, and both must have at most %d bytes, got %d from box %q on", MaxHeaderLength, len(section), section[4:8])
	}
	header, err := remux.ParseTrackHeader(section)
	if err != nil {
		return err
	}
	isChanged := !bytes.Equal(section, t.InitSection)
	// An encoder that reconnects after a crash can complete the segment.
	if isChanged || !t.IsRestored() {
		t.cutSegment()
	}
	if isChanged {
		t.Further.discardHeld()
		t.Further.isInterleaved = false
	}
	t.header, t.InitSection, t.isDeclared, t.followsHeader = header, section, false, true
	t.Declaration = Declaration{
		PlaylistURI: t.Directory + "/index.m3u8", Kind: cmp.Or(trackKinds[header.Handler], Kind(header.Handler)), Name: header.Label,
		Codecs: header.Codecs, Bitrate: cmp.Or(header.Bitrate, t.Declaration.Bitrate), ChannelCount: header.ChannelCount,
	}
	t.Declaration.setLanguage(header.Language)
	t.Declaration.Name = cmp.Or(t.Declaration.Name, t.Directory)
	for _, kind := range header.Kinds {
		t.Declaration.addDescriptor(kind.Scheme, kind.Value)
	}
	return nil
}

// IsCarried is false for a track of metadata.
func (t *CMAFTrack) IsCarried() bool {
	return t.Declaration.Kind == KindVideo || t.Declaration.Kind == KindAudio || t.Declaration.Kind == KindText
}

func (t *CMAFTrack) beginFragment(moof []byte) (err error) {
	if t.header == nil {
		if t.header, err = remux.ParseTrackHeader(t.InitSection); err != nil {
			return ErrMissingHeader
		}
	}
	info, hasSamples, err := t.header.ReadFragment(moof)
	if err = cmp.Or(err, t.Further.readFragment(t.header, moof, hasSamples)); err != nil {
		return err
	}
	if len(t.prefix) >= 8 && string(t.prefix[4:8]) == "ftyp" {
		return errors.New(`box moov must follow box ftyp, got "moof"`)
	}
	// The keyframe shows that the previous segment is complete, long before its own samples have arrived.
	// A restored segment outlasts the repeat of its fragments.
	if hasSamples && (!t.IsRestored() || !precedesEnd(info, t.End)) && ((info.Start-t.End).Abs() > cutTolerance || info.IsSync && t.endsSegment(info.Start)) {
		t.cutSegment()
	}
	t.prefix, t.fragment, t.hasSamples = append(t.prefix, moof...), &info, hasSamples
	return nil
}

func (t *CMAFTrack) endFragment(mdat []byte) error {
	info, prefix := t.fragment, t.prefix
	if t.prefix, t.fragment = nil, nil; info == nil {
		return errors.New("box moof must precede box mdat: the track must be fragmented MP4")
	}
	if !t.IsCarried() {
		return nil
	}
	if !t.hasSamples {
		// A fragment without any samples is no loss.
		if len(t.segment) > 0 || slices.ContainsFunc(t.Further.current, func(further remux.FragmentInfo) bool { return further != remux.FragmentInfo{} }) {
			t.Further.addFragment(slices.Concat(prefix, mdat))
			t.completeFragment()
		}
		return nil
	}
	checksum, goesBack := computeChecksum(info, mdat), precedesEnd(*info, t.End)
	isRepeat := goesBack && t.isRepeat(info, checksum)
	switch t.followsHeader = false; {
	case isRepeat:
		return nil
	case goesBack || t.Playlist.IsEnded:
		// Numbers that begin again give a restarted encoder a session of its own.
		t.cutSegment()
		t.Playlist, t.Remembered, t.hasSync, t.hasChunks, t.syncInterval, t.isDeclared = Playlist{}, nil, false, false, 0, false
		t.RestartCount, t.isInLastSegment = t.RestartCount+1, false
	}
	if t.Further.followMainFragment(goesBack); len(t.segment) == 0 {
		t.segmentStart = info.Start
	}
	t.segment, t.restoredTime = append(append(t.segment, prefix...), mdat...), time.Time{}
	t.recordFragment(info, checksum)
	t.completeFragment()
	if brands, _, _ := bytes.Cut(prefix, []byte("moof")); len(brands) > 8 && string(brands[4:8]) == "styp" && bytes.Contains(brands, []byte("lmsg")) {
		t.isInLastSegment = true
	}
	return nil
}

// computeChecksum omits the moof box, which an encoder that reconnects can number anew.
func computeChecksum(info *remux.FragmentInfo, mdat []byte) uint32 {
	return crc32.Update(uint32(info.Start.Microseconds()), crc32.IEEETable, mdat)
}

// recordFragment takes the newest one of the open segment.
func (t *CMAFTrack) recordFragment(info *remux.FragmentInfo, checksum uint32) {
	t.End = info.Start + info.Duration
	t.Remembered = append(t.Remembered[max(0, len(t.Remembered)+1-maxRememberedCount):], checksum)
	if t.hasChunks = t.hasChunks || !info.IsSync; info.IsSync {
		if t.hasSync {
			t.syncInterval = info.Start - t.syncTime
		}
		t.syncTime, t.hasSync = info.Start, true
	}
}

// completeFragment adds the held fragments to the open segment, and cuts that if no further fragment belongs to it.
func (t *CMAFTrack) completeFragment() {
	if len(t.segment) == 0 {
		return
	}
	t.segment, t.Further.Held = append(t.segment, t.Further.Held...), nil
	if t.expectsKeyframe() && t.endsSegment(t.End) && t.Further.hasAudioUntil(t.header, t.End) || t.End-t.segmentStart >= maxSegmentDuration || len(t.segment) >= maxSegmentLength {
		t.cutSegment()
	}
}

// isRepeat reports whether a fragment that goes back is a retransmission. An encoder that restarts on the same file sends equal bytes too,
// but begins with the header and the track's first fragment. A reconnect does so only within two segments. See journal/ingest-formats.md.
func (t *CMAFTrack) isRepeat(info *remux.FragmentInfo, checksum uint32) bool {
	index, age := slices.Index(t.Remembered, checksum), t.End-info.Start
	isRestart := index == 0 && t.followsHeader && (t.HasRestartedPeer || age > 2*max(info.Duration, t.TargetDuration)+cutTolerance)
	return index >= 0 && !isRestart && age <= max(maxRepeatAge, 3*info.Duration) && !t.Playlist.IsEnded
}

// expectsKeyframe reports whether the next fragment begins with one. Waiting for its moof box would delay each segment by a fragment.
func (t *CMAFTrack) expectsKeyframe() bool {
	if t.Declaration.Kind != KindVideo {
		return true
	} else if t.syncInterval == 0 { // A chunk is seldom that long.
		return !t.hasChunks && t.End-t.syncTime > t.TargetDuration/2+cutTolerance
	}
	return !t.hasChunks || (t.End-t.syncTime-t.syncInterval).Abs() <= timeTolerance
}

// endsSegment reports whether a keyframe at decodeTime begins the next segment. Frequent keyframes are
// grouped by multiples of the target duration, so that all renditions and all encoders with equal timestamps cut alike.
func (t *CMAFTrack) endsSegment(decodeTime time.Duration) bool {
	getIndex := func(value time.Duration) time.Duration { return (value + timeTolerance) / t.TargetDuration }
	return decodeTime-t.syncTime > t.TargetDuration/2+cutTolerance || getIndex(decodeTime) > getIndex(t.segmentStart)
}

func (t *CMAFTrack) cutSegment() {
	if len(t.segment) == 0 {
		return
	}
	listed := Listing{
		URI: fmt.Sprint(t.Playlist.getNextSequence(), ".m4s"), InitURI: fmt.Sprintf("init-%08x.mp4", crc32.ChecksumIEEE(t.InitSection)),
		Duration: t.End - t.segmentStart, Keys: formatKeys(&t.header.InitDescription),
	}
	if !t.isDeclared {
		t.files, t.isDeclared = append(t.files, File{Path: t.Directory + "/" + listed.InitURI, Body: t.InitSection}), true
	}
	t.Playlist.addListing(listed)
	t.files = append(t.files, File{Path: t.Directory + "/" + listed.URI, Body: t.segment, RestoredTime: t.restoredTime}, File{Path: t.Declaration.PlaylistURI, Body: t.Playlist.Render()})
	if t.SentLength, t.SentDuration = t.SentLength+int64(len(t.segment)), t.SentDuration+listed.Duration; t.header.Bitrate == 0 && t.SentDuration > 0 {
		t.Declaration.Bitrate = int64(8 * float64(t.SentLength) / t.SentDuration.Seconds())
	}
	t.segment, t.restoredTime = nil, time.Time{}
}
