package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/selection"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// Selection is the state of a channel that has had a candidate.
type Selection struct {
	selection.Selector
	// Held has the uploads of the Selector's held and reserved candidates, in the order of their saves. Each is immutable.
	Held []*upload.Entry
	// MissedEndClock, unless 0, is the State.Clock at which the open stream of missed media ends.
	MissedEndClock time.Duration
	// UploadDeadline, unless 0, is the State.Clock until which Held waits for an upload. Only that can show whether the log has lost entries.
	UploadDeadline time.Duration
}

// Placement says which entry a candidate has become.
type Placement struct {
	Key      upload.CandidateKey
	Sequence uint64
	// IsCopy marks missed media that is covered by an estimate, and so raises no alarm.
	IsCopy bool
}

func (s *Selection) findHeld(key upload.CandidateKey) int {
	return slices.IndexFunc(s.Held, func(held *upload.Entry) bool { return held.Candidate.GetKey() == key })
}

// findPlacedEntry returns the newest entry that key has become, unless that has expired or is lost. c may be nil.
func (c *Channel) findPlacedEntry(key upload.CandidateKey) *media.Entry {
	entry, _ := c.findPlacement(key)
	return entry
}

// findPlacement is findPlacedEntry with Placement.IsCopy.
func (c *Channel) findPlacement(key upload.CandidateKey) (entry *media.Entry, isCopy bool) {
	if c == nil {
		return nil, false
	}
	for _, placement := range slices.Backward(c.Placements) {
		if placement.Key == key {
			if entry := c.findEntry(placement.Sequence); entry != nil && entry.Revision != lostRevision {
				return entry, placement.IsCopy
			}
		}
	}
	return nil, false
}

// hasCopy reports whether the origin has the bytes of the covered candidate key of the channel name, which has a selection.
func (s *State) hasCopy(name string, key upload.CandidateKey) bool {
	_, isCopy := s.Channels[name+media.MissedSuffix].findPlacement(key)
	return isCopy || s.Selections[name].IsReserved(key)
}

// GetDecision returns the state of the candidate key of the channel name.
func (s *State) GetDecision(name string, key upload.CandidateKey) upload.Decision {
	selected := s.Selections[name]
	if selected != nil && selected.IsReserved(key) {
		return upload.Decision{State: upload.StateCovered}
	}
	if selected != nil && selected.findHeld(key) >= 0 {
		return upload.Decision{State: upload.StateHeld}
	}
	if entry := s.Channels[name].findPlacedEntry(key); entry != nil {
		return upload.Decision{State: upload.StateAppended, Sequence: entry.Sequence}
	}
	if entry, isCopy := s.Channels[name+media.MissedSuffix].findPlacement(key); isCopy {
		return upload.Decision{State: upload.StateCovered}
	} else if entry != nil {
		return upload.Decision{State: upload.StateMissed, Sequence: entry.Sequence}
	}
	if selected != nil && selected.HasSaved(key) {
		return upload.Decision{State: upload.StateCovered}
	}
	return upload.Decision{State: upload.StateUnknown}
}

// MeasureExtension returns the media time by which the candidates in entries, and those held before them, continue the active session.
func (s *State) MeasureExtension(entries []upload.Entry) (duration time.Duration) {
	selected := s.Selections[entries[0].Channel]
	if selected == nil {
		return 0
	}
	for index := range entries {
		if entry := &entries[index]; entry.Candidate.Session == selected.Newest.Session && entry.Candidate.Kind != upload.KindIdle && !selected.HasSaved(entry.Candidate.GetKey()) {
			duration += entry.Duration
		}
	}
	for _, held := range selected.Held {
		if duration > 0 && held.Candidate.Session == selected.Newest.Session && !selected.IsReserved(held.Candidate.GetKey()) {
			duration += held.Duration
		}
	}
	return duration
}

// LimitHold shortens the delay of an early upload of the channel name, so that it is applied before a standby would take over.
// That takeover would repeat media, and so make the next uploads early too.
func (s *State) LimitHold(name string, holdDuration time.Duration) time.Duration {
	if selected := s.Selections[name]; selected != nil {
		if leaseEnd, hasStandby := selected.GetLeaseEnd(s.Clock); hasStandby {
			return min(holdDuration, max(0, leaseEnd-s.Clock-saveClockMargin-ClockStep/2))
		}
	}
	return holdDuration
}

// saveCandidates saves the entries of command, which are candidates of one channel, and then selects.
func (s *State) saveCandidates(command *Command, change *Change) {
	name, result := command.Entries[0].Channel, &change.Result
	defer func() { result.ChannelStatus = s.GetChannelStatus(name) }()
	channel := s.getOrCreateChannel(name, command)
	if channel == nil {
		result.Outcome = upload.TooManyChannels
		return
	}
	if s.Selections[name] == nil {
		s.addSelection(name, channel, command)
	}
	defer s.recoverSelection(name, command, change)
	s.Selections[name].UploadDeadline = 0
	for index := range command.Entries {
		request := &command.Entries[index]
		s.applySpoolEnd(channel, request, command, change)
		s.forgetLostSessions(command, change)
		if !s.saveCandidate(request, command, change) {
			result.Outcome = upload.ChannelBusy
			break
		}
		result.SavedCount++
	}
	s.advanceSelection(name, command, change)
	for _, request := range command.Entries[:result.SavedCount] {
		decision := s.GetDecision(name, request.Candidate.GetKey())
		if decision.State == upload.StateUnknown || request.Candidate.Kind == upload.KindIdle {
			decision = upload.Decision{State: upload.StateCovered}
		}
		result.Decisions = append(result.Decisions, decision)
	}
}

// addSelection continues the numbered entries of channel, if it has any.
func (s *State) addSelection(name string, channel *Channel, command *Command) {
	if s.Selections == nil {
		s.Selections = make(map[string]*Selection)
	}
	s.Selections[name] = &Selection{Selector: selection.Selector{IsOpen: s.Channels[name] != nil && channel.StreamEndSequence != channel.LastSequence}}
	s.Selections[name].EnableVersion(s.CommonVersion)
	s.recordNumberedEntry(name, channel, command)
}

// recordNumberedEntry tells the selection of name, if there is one, that a publisher has numbered the newest entry of channel.
func (s *State) recordNumberedEntry(name string, channel *Channel, command *Command) {
	selected, newest := s.Selections[name], channel.findEntry(channel.LastSequence)
	if selected == nil || newest == nil || newest.Revision == lostRevision {
		return
	}
	saveClock, last := channel.SaveClocks[len(channel.SaveClocks)-1]-saveClockMargin, channel.LastUpload
	// The upload of an earlier release has only a replica's clock. The log's clock bounds the error.
	saveTime := min(cmp.Or(last.OriginTime, time.Duration(newest.SavedAt.UnixNano())), command.getTime().getOriginTime()-max(0, s.Clock-saveClock-saveClockMargin))
	request := upload.Entry{Duration: newest.Duration, TargetDuration: newest.TargetDuration, Renditions: newest.Renditions, Program: newest.Program}
	request.Candidate = upload.Candidate{Index: newest.Sequence, Kind: request.DeriveKind(), MinEndAge: last.Source.Age, MaxEndAge: last.Source.Age}
	candidate := newCandidate(&request, saveTime)
	if selected.VideoEnd == 0 {
		// The source time of earlier entries is unknown, so any of it may have been skipped.
		first := channel.findUnbrokenStart()
		skip := selection.Skip{End: candidate.MinEnd - (channel.End - first.Start), By: upload.CandidateKey{Index: first.Sequence}}
		selected.VideoEnd, selected.Skips = candidate.MinEnd-candidate.Duration, []selection.Skip{skip}
	}
	selected.RecordNumberedEntry(saveClock, candidate).PublisherID = channel.PublisherID
}

// findUnbrokenStart returns the oldest entry from which no gap or discontinuity precedes the newest, which must be retained.
func (c *Channel) findUnbrokenStart() *media.Entry {
	index, hasMedia := len(c.Entries)-1, func(rendition media.Rendition) bool { return rendition.HasMedia() }
	for index > 0 && c.Entries[index-1].Discontinuity == c.Discontinuity && slices.ContainsFunc(c.Entries[index-1].Renditions, hasMedia) {
		index--
	}
	return c.Entries[index]
}

// saveCandidate reports false if a limit refuses request.
func (s *State) saveCandidate(request *upload.Entry, command *Command, change *Change) bool {
	selected, key := s.Selections[request.Channel], request.Candidate.GetKey()
	// A replica of version 6 cannot decode that field.
	request.Candidate.HasRestoredAges = request.Candidate.HasRestoredAges && selected.IsVersion7
	candidate := newCandidate(request, command.getTime().getOriginTime())
	if selected.IsVersion7 {
		candidate.LatestEnd = command.getTime().getOriginTime() - candidate.SpoolDelay
	}
	if numbered := selected.FindSession(selection.NumberedSession); numbered != nil && numbered.PublisherID == request.PublisherID {
		// An upgraded publisher uploads its numbered records first.
		selected.MarkIdle(upload.CandidateKey{Session: selection.NumberedSession, Index: math.MaxUint64})
		if candidate.Kind == upload.KindEnd && !candidate.IsOperatorEnd && candidate.MaxEnd+candidate.TargetDuration > numbered.Last.MinEnd {
			// The end has the time of the last of them, which would otherwise cover it.
			candidate.Predecessor = numbered.Last.CandidateKey
		}
	}
	selected.RecordSpoolDelay(s.Clock, request.Candidate.SpoolDelay)
	switch state := s.GetDecision(request.Channel, key).State; {
	case request.Candidate.Kind == upload.KindIdle:
		selected.MarkIdle(key)
	case request.IsLate:
		s.saveLateSegments(request, command, change)
	case state == upload.StateUnknown || state == upload.StateCovered && !s.hasCopy(request.Channel, key) && !selected.IsRepeat(s.Clock, candidate):
		session := selected.SaveCandidate(s.Clock, candidate)
		if session == nil {
			return false
		}
		if channel := s.Channels[request.Channel]; channel != nil && channel.LostEndTimestamp != 0 {
			saveTime := command.getTime().getOriginTime() - command.SavedAt.Sub(channel.LostEndSavedAt)
			selected.SkipLostTimestamps(&session.Last, channel.LostEndTimestamp, saveTime)
		}
		session.Name, session.PublisherID = request.Candidate.Name, request.PublisherID
		held := new(*request)
		held.Known, held.ProgramTime, held.HoldDuration = upload.ChannelStatus{}, held.ProgramTime.UTC(), held.HoldDuration+command.HoldDuration
		held.Discontinuity = session.Last.HasDiscontinuity
		selected.Held, change.Added = append(selected.Held, held), upload.AppendSegments(change.Added, held.Renditions, held.Tracks...)
	case state == upload.StateCovered:
		selected.RecordRepeat(candidate)
	}
	return true
}

// newCandidate converts the ages of request, which were measured at the origin's time now.
func newCandidate(request *upload.Entry, now time.Duration) selection.Candidate {
	uploaded := &request.Candidate
	candidate := selection.Candidate{
		CandidateKey: uploaded.GetKey(), Kind: uploaded.Kind, ContinuedSession: uploaded.ContinuedSession, IsOperatorEnd: uploaded.IsOperatorEnd,
		PublisherID: request.PublisherID, Duration: request.Duration, TargetDuration: request.TargetDuration, HasEncoderSegment: request.HasEncoderSegment(), MayBeStandby: uploaded.MayBeStandby,
		Lag: uploaded.Lag, AudioLag: max(0, uploaded.AudioLag), SpoolDelay: max(0, uploaded.SpoolDelay), EndDelay: max(0, uploaded.EndDelay),
		HasRestoredAges: uploaded.HasRestoredAges, HasEndList: uploaded.HasEndList, HasStoppedTrack: uploaded.HasStoppedTrack, HasDiscontinuity: request.Discontinuity, Tracks: selection.DescribeTracks(request),
		MissingMask: selection.ComputeMissingMask(request), PartialMask: selection.ComputePartialMask(request),
		MinEnd: now - max(0, uploaded.MaxEndAge), MaxEnd: now - max(0, uploaded.MinEndAge),
	}
	for _, segment := range upload.AppendSegments(nil, request.Renditions, request.Tracks...) {
		candidate.Length += segment.Length
	}
	if uploaded.HasSharedTimestamps {
		candidate.EndTimestamp, candidate.HasTimestamp = upload.FindEndTimestamp(request.Renditions, request.Duration)
	}
	return candidate
}

// advanceSelections follows a step of the Clock.
func (s *State) advanceSelections(command *Command, change *Change) {
	for _, name := range slices.Sorted(maps.Keys(s.Selections)) {
		s.applyClockStep(name, command, change)
	}
}

func (s *State) applyClockStep(name string, command *Command, change *Change) {
	defer s.recoverSelection(name, command, change)
	selected := s.Selections[name]
	if s.Clock < selected.UploadDeadline {
		return
	}
	if selected.UploadDeadline != 0 {
		selected.UploadDeadline = 0
		s.applyDecisions(name, selected.DropHeld(true), command, change)
	}
	if s.advanceSelection(name, command, change); selected.MissedEndClock != 0 && s.Clock >= selected.MissedEndClock {
		s.endMissedStream(name, command, change)
	}
}

// awaitUploads keeps clock steps from numbering held candidates, because the log may be a backup whose next numbers a spool knows to be used.
func (s *State) awaitUploads() {
	const uploadTimeout = time.Minute
	for _, selected := range s.Selections {
		if selected.IsVersion7 && len(selected.Held) > 0 && selected.ExpectsUpload() {
			selected.UploadDeadline = s.Clock + uploadTimeout
		}
	}
}

func (s *State) advanceSelection(name string, command *Command, change *Change) {
	if selected := s.Selections[name]; len(selected.Held) > 0 {
		s.applyDecisions(name, selected.AdvanceTimeline(s.Clock), command, change)
	}
}

// forgetLostSessions resets the selections of the channels that have lost entries since its last call.
func (s *State) forgetLostSessions(command *Command, change *Change) {
	for _, name := range change.lostChannels {
		if selected, channel := s.Selections[name], s.Channels[name]; selected != nil && channel != nil {
			s.applyDecisions(name, selected.ForgetSessions(channel.StreamEndSequence != channel.LastSequence), command, change)
		}
	}
	change.lostChannels = nil
}

func (s *State) applyDecisions(name string, decisions []selection.Decision, command *Command, change *Change) {
	selected := s.Selections[name]
	for index := range decisions {
		decision := &decisions[index]
		heldIndex := selected.findHeld(decision.CandidateKey)
		request := *selected.Held[heldIndex]
		if selected.Held = slices.Delete(selected.Held, heldIndex, heldIndex+1); len(selected.Held) == 0 {
			selected.Held = nil
		}
		change.Removed = upload.AppendSegments(change.Removed, request.Renditions, request.Tracks...)
		switch {
		case decision.State == upload.StateAppended:
			// An end is not played, so it needs no discontinuity.
			request.Discontinuity = request.Discontinuity || decision.IsDiscontinuity && !request.IsEnd
			request.BeginsEncoder = request.BeginsEncoder || decision.BeginsEncoder && !request.IsEnd
			request.HoldDuration += decision.HoldDuration
			s.placeCandidate(&request, decision.MinEnd-selected.Drift, command, change)
		case decision.State == upload.StateMissed || decision.NeedsCopy:
			s.saveMissedMedia(request, decision, command, change)
		}
	}
}

// placeCandidate numbers and appends request, whose last frame has the origin's time end.
// It renews the lease, by which a publisher that numbers its own entries stands by.
func (s *State) placeCandidate(request *upload.Entry, end time.Duration, command *Command, change *Change) {
	channel := s.Channels[request.Channel]
	if channel == nil {
		channel = new(s.Retired)
		s.Channels[request.Channel] = channel
	}
	now := command.getTime()
	request.Sequence = channel.LastSequence + 1
	request.Source = upload.Source{Age: now.getOriginTime() - end, ReplicaID: now.ReplicaID, ProposedUnixNanos: now.UnixNanos}
	// request has the hold of its own upload, which command need not be.
	channel.appendEntry(request, &Command{Version: CandidateCommandVersion, SavedAt: command.SavedAt}, s.Clock+saveClockMargin, change)
	channel.Placements = append(channel.Placements, Placement{Key: request.Candidate.GetKey(), Sequence: request.Sequence})
}
