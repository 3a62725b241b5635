package timeline

import (
	"bytes"
	"cmp"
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
	// CommandVersion selects the rules for a Command, so that a log's older commands keep their outcomes.
	// Version 2 shortened the lease and frees channel names. Version 3 has the rules of loss.go.
	// Version 4 shapes gaps by a shield's upload.Outline, and accepts late segments after a takeover.
	// Version 5 has the rules of reservation.go, gives gaps to a lost channel, and numbers renamed tracks by language.
	// Version 6 has candidates. Versions 7 to 9 have the rules of selection.Selector.EnableVersion, which follow State.CommonVersion.
	CommandVersion = 9
	// CandidateCommandVersion is also that of the oldest release whose replicas may run beside this one.
	CandidateCommandVersion     = 6
	lostTimestampCommandVersion = 8
	reservationCommandVersion   = 5
	languageCommandVersion      = 5
	outlineCommandVersion       = 4
	lossCommandVersion          = 3
	// PreviousCommandVersion is the first with the shorter lease.
	PreviousCommandVersion = 2
	// MaxChannelCount bounds the channels that have retained entries or held candidates. A feed.Window also has room for the missed media of each.
	MaxChannelCount = feed.MaxChannelCount / 2
)

// Command is the payload of a log entry: an upload, a clock step, or the beginning of a leader's term.
type Command struct {
	// ID is random. It matches an upload's result to its request.
	ID uint64 `json:"id"`
	// Version is 0 in a clock step, and in the uploads of version 1.
	Version int `json:"version,omitempty"`
	// CommonVersion is the lowest CommandVersion of the three replicas, or 0 if the proposer has not heard from both peers.
	CommonVersion int `json:"common_version,omitempty"`

	Entries []upload.Entry `json:"entries,omitempty"`
	// SavedAt is the proposer's wall clock, or the result of State.SelectSavedAt. It decides no expiry, and an outcome only after a loss.
	SavedAt time.Time `json:"saved_at,omitzero"`
	// Time is the time of the proposal, at which the ages in Entries were measured. If it is zero, SavedAt replaces it.
	Time TimeReading `json:"time,omitzero"`
	// HoldDuration is how long the proposer delayed the upload.
	HoldDuration time.Duration `json:"hold_duration,omitempty"`

	// ShieldEnds and ShieldPosition say how far the shields had seen the timelines before the leader's election.
	ShieldEnds     []ShieldEnd `json:"shield_ends,omitempty"`
	ShieldPosition uint64      `json:"shield_position,omitempty"`
	// HasNoWitness means that the leader has just started, and that no shield has seen any log.
	HasNoWitness bool `json:"no_witness,omitempty"`

	// Elapsed advances the Clock, after which entries older than Retention expire.
	Elapsed   time.Duration `json:"elapsed,omitempty"`
	Retention time.Duration `json:"retention,omitempty"`
	// ChannelRetention replaces Retention for some channels.
	ChannelRetention map[string]time.Duration `json:"channel_retention,omitempty"`
}

// NewCommand returns a Command of the current version that saves entries.
func NewCommand(id uint64, entries []upload.Entry, retention time.Duration) Command {
	return Command{ID: id, Version: CommandVersion, CommonVersion: CommandVersion, Entries: entries, Retention: retention}
}

// NewClockStep returns a leader's periodic Command. savedAt is that of the held candidates that it appends.
func NewClockStep(id uint64, retention time.Duration, savedAt time.Time) Command {
	return Command{ID: id, Elapsed: ClockStep, Retention: retention, SavedAt: savedAt}
}

// Change is the effect of one Command.
type Change struct {
	Result upload.Result
	// Entries holds the new entries and revisions. Of a Loss it holds only the stored gaps.
	Entries []*media.Entry
	// Added and Removed hold the references to segments that the State gained and lost.
	Added, Removed []upload.Segment
	// LostCount counts the sequence numbers that were skipped because the log has lost their entries.
	LostCount uint64
	// Errors holds the panics from which selections have recovered.
	Errors []error
	// lostChannels names the channels that have lost entries, until forgetLostSessions.
	lostChannels []string
}

// State holds all timelines. Its fields are exported for encoding; only Apply changes them.
type State struct {
	// ID is the ID of the first Command, and so identifies the log.
	ID uint64
	// Clock is the total time for which the replicas have had a leader. It
	// reads no wall clock, so a clock that jumps expires nothing.
	Clock    time.Duration
	Channels map[string]*Channel
	// Retired has the highest LastSequence, End and Discontinuity of the channels whose names were freed.
	// A channel that is not in Channels continues from it, so that no name uses a sequence number twice.
	Retired Channel
	// PositionOffset is the highest ShieldPosition, or SavedAt in Unix microseconds, of any Command.
	PositionOffset int64
	// LostCount sums Change.LostCount until LossClock, the Clock of the latest loss, is older than the retention.
	LostCount uint64
	LossClock time.Duration
	// CommonVersion is the highest of any Command. It stays valid, because an older program refuses a converted data directory.
	CommonVersion int
	// Selections has the channels that have had a candidate. Such a channel is in Channels once it has had an entry.
	Selections map[string]*Selection
	// TimeBase is the Time of the latest clock step that has one. LatestTime is the highest origin's time of any Command.
	TimeBase   TimeReading
	LatestTime time.Duration
}

// GetPosition returns the feed's position of the State at logIndex. An index alone would repeat after the log has lost entries.
func (s *State) GetPosition(logIndex uint64) uint64 { return logIndex + uint64(s.PositionOffset) }

// Decode returns the State that Encode serialized. Empty data is the initial State.
func Decode(data []byte) (*State, error) {
	state := &State{Channels: make(map[string]*Channel)}
	if len(data) == 0 {
		return state, nil
	}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(state); err != nil {
		return nil, fmt.Errorf("decode timeline snapshot of %d bytes: %w", len(data), err)
	}
	for _, channel := range state.Channels {
		for _, entry := range channel.Entries {
			normalizeEntry(entry)
		}
	}
	return state, nil
}

// Clone returns a copy that later commands do not change. It shares the immutable entries.
func (s *State) Clone() *State {
	clone := new(*s)
	clone.Channels = make(map[string]*Channel, len(s.Channels))
	for name, channel := range s.Channels {
		copied := *channel
		copied.Entries, copied.SaveClocks, copied.Losses = slices.Clone(channel.Entries), slices.Clone(channel.SaveClocks), slices.Clone(channel.Losses)
		copied.Placements = slices.Clone(channel.Placements)
		clone.Channels[name] = &copied
	}
	clone.Selections = maps.Clone(s.Selections)
	for name, selected := range s.Selections {
		clone.Selections[name] = &Selection{selected.Clone(), slices.Clone(selected.Held), selected.MissedEndClock, selected.UploadDeadline}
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

// ListSegments returns one element per reference to a segment, each channel's oldest first, and then those of the held candidates.
func (s *State) ListSegments() []upload.Segment {
	var segments []upload.Segment
	for _, channel := range s.ListChannels() {
		for _, entry := range channel.Entries {
			segments = upload.AppendSegments(segments, entry.Renditions, entry.Tracks...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Selections)) {
		for _, held := range s.Selections[name].Held {
			segments = upload.AppendSegments(segments, held.Renditions, held.Tracks...)
		}
	}
	return segments
}

// GetChannelStatus returns what precedes the next entry of the channel name.
func (s *State) GetChannelStatus(name string) upload.ChannelStatus {
	channel := cmp.Or(s.Channels[name], &s.Retired)
	status := upload.ChannelStatus{
		LastSequence: channel.LastSequence, End: channel.End, Discontinuity: channel.Discontinuity,
		StreamEndSequence: channel.StreamEndSequence, TrackOffsets: channel.getTrackOffsets(), TimelineID: cmp.Or(channel.TimelineID, s.ID),
	}
	if newest := channel.findEntry(channel.LastSequence); newest != nil {
		if end, isFound := upload.FindEndTimestamp(newest.Renditions, newest.Duration); isFound {
			status.EndTimestamp, status.EndSavedAt = end, newest.SavedAt.UTC()
		}
	}
	if status.TimelineID != s.ID {
		status.LogID = s.ID
	}
	return status
}

// Apply executes a committed command.
func (s *State) Apply(command *Command) Change {
	if s.ID == 0 {
		s.ID = command.ID
	}
	s.PositionOffset = max(s.PositionOffset, command.SavedAt.UnixMicro(), int64(command.ShieldPosition))
	s.raiseCommonVersion(command.CommonVersion)
	if s.LatestTime = max(s.LatestTime, command.Time.getOriginTime()); command.Elapsed > 0 {
		s.TimeBase = cmp.Or(command.Time, s.TimeBase)
	}
	change := Change{Result: upload.Result{Outcome: upload.Saved}}
	if command.Elapsed > 0 {
		s.Clock += command.Elapsed
		for _, name := range slices.Sorted(maps.Keys(s.Channels)) {
			s.Channels[name].expireEntries(s.Clock-media.FindRetention(command.ChannelRetention, name, command.Retention), &change)
		}
	}
	for _, end := range command.ShieldEnds {
		s.applyShieldEnd(end, command, &change)
	}
	s.forgetLostSessions(command, &change)
	switch {
	case command.HasNoWitness:
		s.awaitUploads()
	case len(command.Entries) > 0 && command.Entries[0].IsCandidate():
		s.saveCandidates(command, &change)
	case len(command.Entries) > 0:
		s.saveNumberedEntries(command, &change)
	case command.Elapsed > 0 && !command.SavedAt.IsZero():
		s.advanceSelections(command, &change)
	}
	if change.LostCount > 0 {
		s.LostCount, s.LossClock = s.LostCount+change.LostCount, s.Clock
	} else if command.Elapsed > 0 && s.Clock-s.LossClock > command.Retention {
		s.LostCount, s.LossClock = 0, 0
	}
	return change
}

// raiseCommonVersion changes the rules of all selections at one index of the log, and only once every replica has them.
func (s *State) raiseCommonVersion(version int) {
	if version > s.CommonVersion {
		s.CommonVersion = version
		for _, selected := range s.Selections {
			selected.EnableVersion(version)
		}
	}
}

func (s *State) saveNumberedEntries(command *Command, change *Change) {
	for index := range command.Entries {
		request := &command.Entries[index]
		change.Result.Outcome = s.saveEntry(request, command, change)
		change.Result.ChannelStatus = s.GetChannelStatus(request.Channel)
		if change.Result.Outcome != upload.Saved {
			break
		}
		change.Result.SavedCount++
	}
}

// getOrCreateChannel returns nil if there is no room for name. The caller adds a new channel to Channels once it has changed it.
func (s *State) getOrCreateChannel(name string, command *Command) *Channel {
	if channel := s.Channels[name]; channel != nil {
		return channel
	}
	if !s.hasRoomFor(name) && command.Version >= PreviousCommandVersion {
		s.retireChannels()
	}
	if !s.hasRoomFor(name) {
		return nil
	}
	return new(s.Retired)
}

// hasRoomFor reports whether the channel name, which is not in Channels, is within MaxChannelCount.
func (s *State) hasRoomFor(name string) bool {
	count := len(s.Channels)
	if count+len(s.Selections) < MaxChannelCount || s.Selections[name] != nil {
		return true
	}
	for selectedName := range s.Selections {
		if s.Channels[selectedName] == nil {
			count++
		}
		if s.Channels[selectedName+media.MissedSuffix] != nil {
			count--
		}
	}
	return count < MaxChannelCount
}

func (s *State) saveEntry(request *upload.Entry, command *Command, change *Change) upload.Outcome {
	channel := s.getOrCreateChannel(request.Channel, command)
	if channel == nil {
		return upload.TooManyChannels
	}
	s.applySpoolEnd(channel, request, command, change)
	s.forgetLostSessions(command, change)
	if channel.mergeEntry(request, command, change) {
		return upload.Saved
	}
	if request.PublisherID != channel.PublisherID && s.Clock < channel.LeaseEnd {
		return upload.ChannelBusy
	}
	if request.Sequence != channel.LastSequence+1+channel.countReservedGaps(request, command) || request.IsLate {
		return upload.Conflict
	}
	channel.appendEntry(request, command, s.Clock+saveClockMargin, change)
	s.Channels[request.Channel] = channel
	if s.CommonVersion >= CandidateCommandVersion {
		channel.LastUpload.OriginTime = command.Time.getOriginTime()
	}
	s.recordNumberedEntry(request.Channel, channel, command)
	return upload.Saved
}

// retireChannels frees the names of the channels without retained entries or held candidates.
func (s *State) retireChannels() {
	for name, channel := range s.Channels {
		if len(channel.Entries) == 0 {
			s.Retired = Channel{
				LastSequence:  max(s.Retired.LastSequence, channel.LastSequence),
				End:           max(s.Retired.End, channel.End),
				Discontinuity: max(s.Retired.Discontinuity, channel.Discontinuity),
			}
			delete(s.Channels, name)
		}
	}
	maps.DeleteFunc(s.Selections, func(name string, selected *Selection) bool {
		return len(selected.Held) == 0 && s.Channels[name] == nil && s.Channels[name+media.MissedSuffix] == nil
	})
}
