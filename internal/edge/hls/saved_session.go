package hls

import (
	"encoding/binary"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// savedSessionVersion must change with savedSession.code. A session of another version starts anew, as after a move.
const savedSessionVersion = 1

// A listing's substitute and grant share one byte.
const _ = uint8(media.MaxRenditionCount*media.MaxRenditionCount - 1)

// savedSession is what a checkpoint keeps of a session: its slot, and whatever its next playlist must repeat.
type savedSession struct {
	version                           int
	ticket                            string
	savedAtUnixMilli                  int64
	isReplay, isPinned, canSubstitute bool
	// goodput is in bit/s, and deliveredLength is its goodputFilter.totalLength.
	goodput, deliveredLength     int
	playlistIndex, segmentIndex  int
	requestedSequence            uint64
	segmentBitrate               int64
	maxPlayhead, stoppedDuration time.Duration
	startTags                    [2]startTag
	latestPlaylists              [2]playlistVersion
	listings                     [media.MaxRenditionCount]*listing
}

// appendSession appends the savedSession of r to data.
func (r *mediaRequest) appendSession(data []byte) []byte {
	s := r.session
	saved := savedSession{version: savedSessionVersion, ticket: r.ticket.text, savedAtUnixMilli: time.Now().UnixMilli(), isReplay: s.isReplay.Load()}
	for index, tag := range [...]*startTag{s.startTag.Load(), s.trackStartTag.Load()} {
		if tag != nil {
			saved.startTags[index] = *tag
		}
	}
	s.replayClock.mutex.Lock()
	saved.maxPlayhead, saved.stoppedDuration = s.replayClock.maxPlayhead, s.replayClock.stoppedDuration
	s.replayClock.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	saved.playlistIndex, saved.segmentIndex, saved.requestedSequence, saved.segmentBitrate = s.playlistIndex, s.segmentIndex, s.requestedSequence, s.segmentBitrate
	saved.latestPlaylists, saved.listings, saved.isPinned, saved.canSubstitute = s.latestPlaylists, s.listings, s.isPinned, s.canSubstitute
	saved.goodput, saved.deliveredLength = int(s.path.goodput.getRate()), s.path.goodput.totalLength
	encoder := stateCodec{data: data}
	saved.code(&encoder)
	return encoder.data
}

// inheritedSession is a savedSession with its opened ticket.
type inheritedSession struct {
	saved  savedSession
	ticket auth.Ticket
}

// inheritedSessions awaits the timelines of its channels.
type inheritedSessions struct {
	mutex   sync.Mutex
	pending []*inheritedSession
}

// decodeSession returns nil unless state is a savedSession of this version with a valid ticket.
func (h *Handler) decodeSession(state []byte) *inheritedSession {
	var inherited inheritedSession
	decoder := stateCodec{data: state, isDecoding: true}
	if inherited.saved.code(&decoder); decoder.hasFailed || inherited.saved.version != savedSessionVersion {
		return nil
	}
	var err error
	if inherited.ticket, err = h.openTicket(inherited.saved.ticket); err != nil {
		return nil
	}
	return &inherited
}

// InheritSession lets a session of the edge's former process precede new viewers, which would otherwise race it for the last slots.
func (h *Handler) InheritSession(state []byte) {
	if inherited := h.decodeSession(state); inherited != nil {
		h.inherited.mutex.Lock()
		defer h.inherited.mutex.Unlock()
		h.inherited.pending = append(h.inherited.pending, inherited)
	}
}

// AdmitInherited admits the sessions from InheritSession whose channels have a timeline. It must precede every other admission.
func (h *Handler) AdmitInherited() {
	h.inherited.mutex.Lock()
	defer h.inherited.mutex.Unlock()
	h.inherited.pending = slices.DeleteFunc(h.inherited.pending, func(inherited *inheritedSession) bool {
		_, hasTimeline := h.admitSaved(inherited)
		return hasTimeline || h.options.Edge.GetTime() >= startupDuration
	})
}

// RestoreSession admits the session that the connection of request has had in another process, if the edge has room.
// Otherwise the viewer's next request is treated like any first one, and the rest of its response gets a record of its own.
func (h *Handler) RestoreSession(request *http.Request, state []byte) {
	inherited := h.decodeSession(state)
	if inherited == nil {
		return
	}
	viewerhttp.SetOwner(request, inherited.ticket.Subject)
	h.waitForTimeline(inherited.ticket.Channel)
	h.AdmitInherited()
	if s, _ := h.admitSaved(inherited); s != nil {
		h.bindConnection(request, s, new(audience.ParseCMCD(request)))
		return
	}
	response := h.options.Edge.GetAudience().OpenUnadmittedResponse(h.options.Edge.GetTime(), &inherited.ticket)
	viewerhttp.ReportUncountedBytes(request, func(byteCount int64, isLast bool) bool {
		return response.RecordBytes(h.options.Edge.GetTime(), byteCount, isLast)
	})
}

func (h *Handler) admitSaved(inherited *inheritedSession) (_ *session, hasTimeline bool) {
	saved, ticket := &inherited.saved, inherited.ticket
	recent, err := h.store.listRecent(ticket.Channel)
	if err != nil {
		return nil, false
	}
	newest := recent[len(recent)-1]
	created := h.newSession(&ticket, newest)
	if time.Since(time.UnixMilli(saved.savedAtUnixMilli)) >= created.idleTimeout {
		h.sessions.keepMaxPlayhead(newSessionKey(&ticket), saved.maxPlayhead) // A paused player sends no request.
		return nil, true
	}
	created.mergeSaved(saved) // A request can find it as soon as it is admitted.
	s := h.sessions.admitSession(newSessionKey(&ticket), created, newest, saved.isReplay, time.Now())
	if s == nil {
		return nil, true
	}
	if s.mergeSaved(saved); s == created {
		h.options.Edge.RecordArrival()
		s.mutex.Lock()
		s.renewGrant(newest, s.playlistIndex)
		s.mutex.Unlock()
	}
	return s, true
}

// mergeSaved takes the parts of saved that are newer than those of s. Each of a player's connections has its own copy.
func (s *session) mergeSaved(saved *savedSession) {
	if tag := saved.startTags[0]; tag.line != "" {
		s.startTag.CompareAndSwap(nil, &tag)
	}
	if tag := saved.startTags[1]; tag.line != "" {
		s.trackStartTag.CompareAndSwap(nil, &tag)
	}
	s.replayClock.mutex.Lock()
	s.replayClock.maxPlayhead, s.replayClock.stoppedDuration = max(s.replayClock.maxPlayhead, saved.maxPlayhead), max(s.replayClock.stoppedDuration, saved.stoppedDuration)
	s.replayClock.mutex.Unlock()
	if saved.requestedSequence != 0 { // A player loads the playlists of its tracks before its first segment, or within a round trip.
		s.hasRequestedTrack.Store(true)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mayHaveSubstitute = true // The former process can have sent one after it has saved the session.
	if saved.requestedSequence >= s.requestedSequence {
		s.isReplay.Store(saved.isReplay)
		s.isPinned, s.canSubstitute = saved.isPinned, saved.canSubstitute
		s.playlistIndex, s.segmentIndex, s.requestedSequence, s.segmentBitrate = saved.playlistIndex, saved.segmentIndex, saved.requestedSequence, saved.segmentBitrate
	}
	if filter := &s.path.goodput; saved.deliveredLength > filter.totalLength {
		filter.bitCount, filter.seconds, filter.totalLength = float64(saved.goodput)*goodputMemory.Seconds(), goodputMemory.Seconds(), saved.deliveredLength
		// The copy lacks the path's loss, which may be why the player has had substitutes below its variant.
		if saved.segmentIndex < saved.playlistIndex {
			filter.restoredLength = saved.deliveredLength
			s.hasFailedOver.Store(true)
		}
	}
	for index, version := range saved.latestPlaylists {
		if version.newestSequence > s.latestPlaylists[index].newestSequence {
			s.latestPlaylists[index] = version
		}
	}
	for index, l := range saved.listings {
		if l != nil && (s.listings[index] == nil || l.newestSequence > s.listings[index].newestSequence) {
			s.listings[index] = new(*l)
		}
	}
}

// code encodes or decodes s.
func (s *savedSession) code(c *stateCodec) {
	codeNumbers(c, &s.version, &s.playlistIndex, &s.segmentIndex, &s.goodput, &s.deliveredLength)
	codeNumbers(c, &s.savedAtUnixMilli, &s.segmentBitrate)
	codeNumbers(c, &s.requestedSequence)
	codeNumbers(c, &s.maxPlayhead, &s.stoppedDuration)
	c.codeString(&s.ticket)
	c.codeFlags(&s.isReplay, &s.isPinned, &s.canSubstitute)
	for index := range s.startTags {
		tag := &s.startTags[index]
		codeNumbers(c, &tag.replayOffset, &tag.liveEnd, &tag.position, &tag.joinLag)
		c.codeString(&tag.line)
	}
	for index := range s.latestPlaylists {
		version := &s.latestPlaylists[index]
		codeNumbers(c, &version.newestSequence)
		codeNumbers(c, &version.track.RenditionIndex)
		c.codeString(&version.track.TrackID)
		c.codeString(&version.track.Language)
	}
	for index := range s.listings {
		c.codeListing(&s.listings[index])
	}
	c.hasFailed = c.hasFailed || uint(s.playlistIndex) >= media.MaxRenditionCount || uint(s.segmentIndex) >= media.MaxRenditionCount
}

// stateCodec appends values to data, or with isDecoding takes them from it. So one function lists the fields for both directions.
type stateCodec struct {
	data                  []byte
	isDecoding, hasFailed bool
}

func codeNumbers[T ~uint8 | ~int | ~int64 | ~uint64](c *stateCodec, values ...*T) {
	for _, value := range values {
		if !c.isDecoding {
			c.data = binary.AppendUvarint(c.data, uint64(*value))
		} else if decoded, length := binary.Uvarint(c.data); length > 0 {
			*value, c.data = T(decoded), c.data[length:]
		} else {
			c.hasFailed = true
		}
	}
}

func (c *stateCodec) codeFlags(values ...*bool) {
	for _, value := range values {
		number := 0
		if *value {
			number = 1
		}
		codeNumbers(c, &number)
		*value = number == 1
	}
}

func (c *stateCodec) codeString(value *string) {
	length := uint64(len(*value))
	switch codeNumbers(c, &length); {
	case !c.isDecoding:
		c.data = append(c.data, *value...)
	case length <= uint64(len(c.data)):
		*value, c.data = string(c.data[:length]), c.data[length:]
	default:
		c.hasFailed = true
	}
}

// codeListing codes the newest sequence number, which is 0 for nil, and then the pair of each slot.
func (c *stateCodec) codeListing(target **listing) {
	l, newestSequence := *target, uint64(0)
	if l != nil {
		newestSequence = l.newestSequence
	}
	switch codeNumbers(c, &newestSequence); {
	case newestSequence == 0:
	case c.isDecoding:
		l = &listing{newestSequence: newestSequence}
		for slot := range l.grants {
			var pair uint8
			codeNumbers(c, &pair)
			l.substitutes[slot], l.grants[slot] = pair/media.MaxRenditionCount%media.MaxRenditionCount, pair%media.MaxRenditionCount
		}
		*target = l
	default:
		data := c.data
		for slot := range l.grants {
			data = binary.AppendUvarint(data, uint64(l.substitutes[slot]*media.MaxRenditionCount+l.grants[slot]))
		}
		c.data = data
	}
}
