// Package record holds what the clients of a fault campaign sent and received, and the faults that it injected.
package record

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// Version is the format version of a record file.
const Version = 1

// Role is the function of a process.
type Role string

// The roles that a fault can target.
const (
	RolePublisher Role = "publisher"
	RoleOrigin    Role = "origin"
	RoleShield    Role = "shield"
	RoleSteering  Role = "steering"
	RoleEdge      Role = "edge"
	// RoleViewer is the viewers' network, which has no process.
	RoleViewer Role = "viewer"
)

// Record is one run. Every time is a duration since the start of the run.
type Record struct {
	Version         int
	StartTime       time.Time
	SegmentDuration time.Duration
	Retention       time.Duration
	// MaxViewers is the largest limit of any edge.
	MaxViewers int
	// MaxCapacity is the largest capacity of any edge, in bits per second.
	MaxCapacity float64

	Uploads []Upload
	// UnnumberedUploads holds the events of candidates that the origin has saved, but not appended.
	UnnumberedUploads []Upload `json:",omitempty"`
	Sessions          []*Session
	Readbacks         []Readback
	Faults            []Fault
	// Overloads are the periods in which the audience exceeded the slots that remain after an edge's death.
	Overloads []Interval
	// SchedulingDelays are the periods in which the recording process was runnable but did not run.
	SchedulingDelays []Interval
	Samples          []ResourceSample
	PlayerSamples    []PlayerSample `json:",omitempty"`
	// EgressSamples are keyed by the name of an edge.
	EgressSamples map[string][]EgressSample
	// Failures are unexpected process exits, recoveries that timed out, and ffmpeg's decoding errors.
	Failures []Failure
	// SampleDigests maps the digest of an fMP4 segment with one track to the digest of its samples.
	// For audio, it also has a FormatSuffixKey for each suffix that follows a fragment.
	SampleDigests map[string]string `json:",omitempty"`
	// StartTimestamps maps the digest of a clear video segment to the timestamp of its first frame.
	StartTimestamps map[string]time.Duration `json:",omitempty"`
	// Holdings is empty without service addresses.
	Holdings        []Holding        `json:",omitempty"`
	Revocations     []Revocation     `json:",omitempty"`
	RevocationLists []RevocationList `json:",omitempty"`
	// SessionLines are those that the edges had logged at SessionLinesTime.
	SessionLines     []SessionLine `json:",omitempty"`
	SessionLinesTime time.Duration `json:",omitempty"`
	// EdgeRegions maps the name of each edge to its region.
	EdgeRegions map[string]string `json:",omitempty"`
	// SteeringRegions does the same for steering nodes.
	SteeringRegions map[string]string `json:",omitempty"`
}

// Interval is a period of the run.
type Interval struct{ Start, End time.Duration }

// GetOverlap returns the length of the intersection with other.
func (i Interval) GetOverlap(other Interval) time.Duration {
	return max(0, min(i.End, other.End)-max(i.Start, other.Start))
}

// Upload is the start or the acknowledgement of a publisher's upload.
type Upload struct {
	Time           time.Duration
	Channel        string
	Sequence       uint64
	IsAcknowledged bool
	// Candidate identifies an encoder's segment, which the origin numbers. State is then the type of the publisher's event.
	Candidate, State string `json:",omitempty"`
	// Duration is the length of the media, which an encoder's outage can shorten.
	Duration time.Duration
	// Renditions ascend by bitrate.
	Renditions []Rendition
	Tracks     []Track `json:",omitempty"`
}

// AddUpload records a publisher's event. The origin's decision on a candidate replaces the expected number of its earlier events.
func (r *Record) AddUpload(added Upload) {
	isEarlier := func(earlier Upload) bool {
		return added.Candidate != "" && earlier.Candidate == added.Candidate && earlier.Channel == added.Channel && !earlier.IsAcknowledged
	}
	switch added.State {
	case "refused", "missed":
		r.Uploads = slices.DeleteFunc(r.Uploads, isEarlier)
		fallthrough
	case "held":
		r.UnnumberedUploads = append(r.UnnumberedUploads, added)
		return
	}
	for index, earlier := range r.Uploads {
		if added.IsAcknowledged && isEarlier(earlier) {
			r.Uploads[index].Sequence = added.Sequence
		}
	}
	r.Uploads = append(r.Uploads, added)
}

// ListSegments returns the renditions and tracks that are no gaps.
func (u Upload) ListSegments() []Rendition {
	segments := slices.Clone(u.Renditions)
	for _, track := range u.Tracks {
		segments = append(segments, track.Rendition)
	}
	return slices.DeleteFunc(segments, func(segment Rendition) bool { return segment.Length == 0 })
}

// Track is an alternate track's segment.
type Track struct {
	Language string
	// IsEmbedded means that the renditions contain the track, which has no segment of its own.
	IsEmbedded bool `json:"embedded,omitempty"`
	// IsDeferred means that other entries carry the media for this one's time.
	IsDeferred bool `json:"deferred,omitempty"`
	// Files divides the end of the segment into the encoder's files. It can be empty for one file.
	Files []TrackFile `json:",omitempty"`
	Rendition
}

// TrackFile is one file of a Track. StartOffset counts from the start of the entry.
type TrackFile struct {
	Length      int
	StartOffset time.Duration `json:"start_offset"`
	Duration    time.Duration
}

// FormatSuffixKey returns the key in Record.SampleDigests for the last length bytes of the segment with digest.
func FormatSuffixKey(digest string, length int) string { return fmt.Sprintf("%s/%d", digest, length) }

// HasMedia reports whether t is not a gap, filler, deferred or empty subtitles.
func (t Track) HasMedia() bool {
	// The publisher does not mark the WebVTT file that it generates as filler.
	const emptyWebVTTLength = len("WEBVTT\n\n")
	return !t.IsFiller && !t.IsDeferred && t.Length > emptyWebVTTLength
}

// Rendition is one segment of an upload. A Length of 0 is a gap.
type Rendition struct {
	Bitrate int64
	Length  int
	// Digest is the SHA-256 hash in hexadecimal.
	Digest string
	// IsFiller means that the publisher has generated the segment in place of missing media.
	IsFiller bool `json:"filler,omitempty"`
}

// Readback is the result of asking one node for an acknowledged segment.
type Readback struct {
	Time     time.Duration
	Source   string
	Channel  string
	Sequence uint64
	// Error is empty if the node had the expected bytes.
	Error string `json:",omitempty"`
}

// ResourceSample is the resource use of one process, by resource name.
type ResourceSample struct {
	Time      time.Duration
	Node      string
	ProcessID int
	Values    map[string]float64
}

// PlayerSample is the state of a stock HLS player in a browser.
type PlayerSample struct {
	Time   time.Duration
	Player string
	// FrameCount is the number of frames that it has played.
	FrameCount int
	// Position and the Buffered ranges are in seconds of media.
	Position float64
	Buffered [][2]float64
	// Error is set if the player has given up.
	Error string `json:",omitempty"`
}

// EgressSample is the number of bytes that an edge had sent at some time within the interval.
type EgressSample struct {
	Interval
	ByteCount int64
}

// The keys of ResourceSample.Values.
const (
	ResourceMemory = "resident_bytes"
	// ResourceHeapTarget is twice the live heap of the latest garbage collection.
	ResourceHeapTarget  = "go_memstats_next_gc_bytes"
	ResourceGoroutines  = "go_goroutines"
	ResourceDescriptors = "descriptors"
	ResourceDisk        = "disk_bytes"
)

// Failure is a violation that needs no further judgement.
type Failure struct {
	Time    time.Duration
	Message string
}

// Write saves the record as JSON.
func (r *Record) Write(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// Read loads a file that Record.Write saved.
func Read(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var run Record
	if err := json.Unmarshal(data, &run); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if run.Version != Version {
		return nil, fmt.Errorf("%s has version %d, expected %d", path, run.Version, Version)
	}
	return &run, nil
}

// Recorder builds a Record. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	run       *Record
}

// NewRecorder starts the clock of run.
func NewRecorder(run *Record) *Recorder {
	run.Version, run.StartTime, run.StartTimestamps = Version, time.Now(), map[string]time.Duration{}
	return &Recorder{startTime: run.StartTime, run: run}
}

// GetTime returns the time since the start of the run.
func (r *Recorder) GetTime() time.Duration { return r.ConvertTime(time.Now()) }

// ConvertTime returns instant as a time of the run.
func (r *Recorder) ConvertTime(instant time.Time) time.Duration { return instant.Sub(r.startTime) }

// Update calls function with exclusive access to the record.
func (r *Recorder) Update(function func(*Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	function(r.run)
}

// CopyRecord returns the record so far. It shares the elements of the slices, which are only appended to.
func (r *Recorder) CopyRecord() *Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run := *r.run
	run.EgressSamples, run.SampleDigests = maps.Clone(run.EgressSamples), maps.Clone(run.SampleDigests)
	run.StartTimestamps, run.Holdings = maps.Clone(run.StartTimestamps), slices.Clone(run.Holdings)
	return &run
}

// AddFailure records a Failure.
func (r *Recorder) AddFailure(format string, arguments ...any) {
	failure := Failure{Time: r.GetTime(), Message: fmt.Sprintf(format, arguments...)}
	r.Update(func(run *Record) { run.Failures = append(run.Failures, failure) })
}
