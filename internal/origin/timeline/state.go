// Package timeline is the origin's replicated state: every channel's retained
// entries. Applying the same commands gives the same State on every replica.
package timeline

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	// ClockStep is the Elapsed of a leader's periodic Command.
	ClockStep = 500 * time.Millisecond
	// saveClockMargin covers the two steps after an entry in the log, which may measure time before it was committed.
	saveClockMargin = 2 * ClockStep
	// MaxChannelCount bounds a State. A channel counts even after its last
	// entry expires, so that its sequence numbers are never used twice.
	MaxChannelCount = feed.MaxChannelCount
)

// Command is the payload of a log entry: an upload or a clock step.
type Command struct {
	// ID is random. It matches an upload's result to its request.
	ID uint64 `json:"id"`

	Entries []upload.Entry `json:"entries,omitempty"`
	// SavedAt is the proposer's wall clock. It decides nothing in the timeline's state.
	SavedAt time.Time `json:"saved_at,omitzero"`

	// Elapsed advances the Clock, after which entries older than Retention expire.
	Elapsed   time.Duration `json:"elapsed,omitempty"`
	Retention time.Duration `json:"retention,omitempty"`
}

// Change is the effect of one Command.
type Change struct {
	Result upload.Result
	// Entries holds the new entries and revisions.
	Entries []*media.Entry
	// Added and Removed hold the references to segments that the State gained and lost.
	Added, Removed []upload.Segment
}

// State holds all timelines. Its fields are exported for encoding; only Apply changes them.
type State struct {
	// ID is the ID of the first Command, and so identifies the log.
	ID uint64
	// Clock is the total time for which the replicas have had a leader. It
	// reads no wall clock, so a clock that jumps expires nothing.
	Clock    time.Duration
	Channels map[string]*Channel
}

// Decode returns the State that Encode serialized. Empty data is the initial State.
func Decode(data []byte) (*State, error) {
	state := &State{Channels: make(map[string]*Channel)}
	if len(data) == 0 {
		return state, nil
	}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(state); err != nil {
		return nil, fmt.Errorf("decode timeline snapshot of %d bytes: %w", len(data), err)
	}
	return state, nil
}

// Clone returns a copy that later commands do not change. It shares the immutable entries.
func (s *State) Clone() *State {
	clone := &State{ID: s.ID, Clock: s.Clock, Channels: make(map[string]*Channel, len(s.Channels))}
	for name, channel := range s.Channels {
		copied := *channel
		copied.Entries, copied.SaveClocks = slices.Clone(channel.Entries), slices.Clone(channel.SaveClocks)
		clone.Channels[name] = &copied
	}
	return clone
}

// Encode serializes the State.
func (s *State) Encode() ([]byte, error) {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(s); err != nil {
		return nil, fmt.Errorf("encode timeline snapshot: %w", err)
	}
	return buffer.Bytes(), nil
}

// ListChannels returns the channels in order of name.
func (s *State) ListChannels() []*Channel {
	channels := make([]*Channel, 0, len(s.Channels))
	for _, name := range slices.Sorted(maps.Keys(s.Channels)) {
		channels = append(channels, s.Channels[name])
	}
	return channels
}

// ListSegments returns one element per reference to a segment, each channel's oldest first.
func (s *State) ListSegments() []upload.Segment {
	var segments []upload.Segment
	for _, channel := range s.ListChannels() {
		for _, entry := range channel.Entries {
			segments = upload.AppendSegments(segments, entry.Renditions)
		}
	}
	return segments
}

// GetLastSequence returns the highest sequence number that channel has ever had, or 0.
func (s *State) GetLastSequence(channel string) uint64 {
	if found := s.Channels[channel]; found != nil {
		return found.LastSequence
	}
	return 0
}

// Apply executes a committed command.
func (s *State) Apply(command *Command) Change {
	if s.ID == 0 {
		s.ID = command.ID
	}
	change := Change{Result: upload.Result{Outcome: upload.Saved}}
	if command.Elapsed > 0 {
		s.Clock += command.Elapsed
		for _, channel := range s.ListChannels() {
			channel.expireEntries(s.Clock-command.Retention, &change)
		}
	}
	for index := range command.Entries {
		request := &command.Entries[index]
		change.Result.Outcome = s.saveEntry(request, command.SavedAt, &change)
		change.Result.LastSequence = s.GetLastSequence(request.Channel)
		if change.Result.Outcome != upload.Saved {
			break
		}
		change.Result.SavedCount++
	}
	return change
}

func (s *State) saveEntry(request *upload.Entry, savedAt time.Time, change *Change) upload.Outcome {
	channel := s.Channels[request.Channel]
	if channel == nil {
		if len(s.Channels) >= MaxChannelCount {
			return upload.TooManyChannels
		}
		channel = &Channel{}
	}
	if channel.mergeEntry(request, change) {
		return upload.Saved
	}
	if request.PublisherID != channel.PublisherID && s.Clock < channel.LeaseEnd {
		return upload.ChannelBusy
	}
	if request.Sequence != channel.LastSequence+1 || request.IsLate {
		return upload.Conflict
	}
	channel.appendEntry(request, savedAt, s.Clock+saveClockMargin, change)
	s.Channels[request.Channel] = channel
	return upload.Saved
}
