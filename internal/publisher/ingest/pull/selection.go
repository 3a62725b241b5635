package pull

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

// The servers of a redundant stream can have separate encoders, whose tracks do not play together. These rules apply to them:
//
//  1. All tracks follow the selected server. Only superviseServers changes it, and saves it for a later process.
//  2. It moves to a server that delivers more than the selected one, and has media that a stalled track has not passed on.
//  3. A playlist counts only with evidence that it is of this stream: it advances, has a current date, or continues the history.
//  4. If that server continues the timestamps, each track continues at its own position. Otherwise all begin a generation at one
//     boundary, which follows all video that any of them has passed on.
//  5. While another server can be live, a track delays what a move could not undo: a segment that another track lacks, a skip, a restart and the end.
//     A gap that the server lists beside video delays no other track.
//
// track_source.go has a track's part. See journal/bug-pull-server-selection.md.

const (
	selectionStateKey = "selection"
	// selectionInterval separates two checks of the selected server.
	selectionInterval = 100 * time.Millisecond
)

// selectionState survives a restart of the publisher.
type selectionState struct {
	Identity []addressIdentity `json:"identity"`
	// RequiredGeneration is the last one that began with a move, at Boundary. Every track must join it.
	RequiredGeneration int       `json:"required_generation,omitempty"`
	Boundary           *boundary `json:"boundary,omitempty"`
}

// selection is the choice of a server. The origin's mutex guards it.
type selection struct {
	selectionState
	servers  []*server
	selected *server
	// selectionContext ends with a move, and with it all requests of the tracks.
	selectionContext context.Context
	endSelection     func()
	// generation is the highest of any track. firstRecordTime is when this process passed on the pull's first segment, or zero.
	generation      int
	firstRecordTime time.Time
	// recoveryTime is when a track has last passed on a segment after a stall.
	recoveryTime time.Time
	// start is nil, or where the last track without a history has begun on the selected server.
	start *boundary
}

// coverage ranks sets of tracks. Both pictures and sound outrank any number of renditions.
type coverage struct {
	videoCount, audioCount int
}

func (c *coverage) addTrack(t *track) {
	if t.isAudio {
		c.audioCount++
	} else {
		c.videoCount++
	}
}

func (c coverage) exceeds(other coverage) bool {
	return cmp.Or(min(c.videoCount, 1)-min(other.videoCount, 1), min(c.audioCount, 1)-min(other.audioCount, 1), c.videoCount+c.audioCount-other.videoCount-other.audioCount) > 0
}

// probeBackoff limits the downloads from a server that looks better than it is.
type probeBackoff struct {
	// delivered is what the selected server has delivered since startTime.
	delivered            coverage
	startTime, retryTime time.Time
}

// restoreSelection precedes all tracks. The saved server has no URLs until the multivariant playlist lists it.
func (o *origin) restoreSelection(ctx context.Context) {
	o.selectionContext, o.endSelection = context.WithCancel(ctx)
	if o.target.LoadState(selectionStateKey, &o.selectionState); len(o.Identity) > 0 {
		o.selected, o.generation = newServer(), o.RequiredGeneration
		o.selected.identity, o.servers = o.Identity, []*server{o.selected}
	}
}

// setServers takes the URLs of a multivariant playlist. The caller holds the origin's mutex.
func (o *origin) setServers(tracks map[string][]resource) {
	if o.servers = updateServers(o.servers, o.selected, tracks, o.Identity != nil); len(o.servers) == 0 {
		return
	}
	o.selected = cmp.Or(o.selected, o.servers[0])
	if (o.isRedundant() || o.Identity != nil) && !slices.Equal(o.Identity, o.selected.identity) {
		o.saveSelection()
	}
}

func (o *origin) saveSelection() {
	o.Identity = o.selected.identity
	o.target.SaveState(selectionStateKey, &o.selectionState)
}

// isRedundant requires the origin's mutex, as do the following methods up to superviseServers.
func (o *origin) isRedundant() bool { return len(o.servers) > 1 }

// listMediaTracks returns all but subtitles, with video first.
func (o *origin) listMediaTracks() (tracks []*track) {
	for _, isAudio := range []bool{false, true} {
		for _, directory := range slices.Sorted(maps.Keys(o.tracks)) {
			if t := o.tracks[directory]; !t.isText && t.isAudio == isAudio {
				tracks = append(tracks, t)
			}
		}
	}
	return tracks
}

// isDelivering reports whether t gets its segments in time. The tracks of one server do not list their first ones at once.
func (t *track) isDelivering(now time.Time) bool {
	o, timeout := t.origin, getStallTimeout(t.passedTargetDuration)
	switch {
	case t.isHeld, t.server != nil && !t.hasFailed && now.Sub(t.server.getObservation(t.directory).advanceTime) < t.passedTargetDuration/4:
		return true // It is about to pass on a segment.
	case t.passed.hasRecords():
		return now.Sub(t.passed.ProgressTime) < timeout || now.Sub(t.graceTime) < timeout
	case o.hasTrack(func(other *track) bool { return other.passed.hasRecords() }):
		return min(now.Sub(t.graceTime), now.Sub(o.firstRecordTime)) < reportedStallCount*t.passedTargetDuration
	default:
		return now.Sub(t.graceTime) < timeout || t.server != nil && t.server.getObservation(t.directory).canBeLive(now)
	}
}

func (o *origin) measureDelivery(now time.Time) (delivered coverage) {
	for _, t := range o.tracks {
		if !t.isText && t.isDelivering(now) {
			delivered.addTrack(t)
		}
	}
	return delivered
}

// isPassingSegment reports whether a track has just passed on a segment that another delivering track has yet to poll,
// or its first after a stall, which the other tracks can be about to retry.
func (o *origin) isPassingSegment(now time.Time) bool {
	if now.Sub(o.recoveryTime) < retryInterval {
		return true
	}
	isMedia := func(t *track) bool { return !t.isText && t.passed.hasRecords() }
	return o.hasTrack(func(leading *track) bool {
		return isMedia(leading) && now.Sub(leading.passed.ProgressTime) < leading.passedTargetDuration/4 && o.hasTrack(func(other *track) bool {
			return isMedia(other) && other.isDelivering(now) && leading.passed.getPosition().measureLead(other.passed.getPosition()) > other.passed.getLast().Duration/2
		})
	})
}

// findSource returns the server from which the track in directory gets its playlist while selected is selected, or nil. If that one
// does not list the track, it is borrowed from another, preferably a live one. A restored server that is not listed borrows nothing.
func (o *origin) findSource(selected *server, directory string, now time.Time) (source *server) {
	if selected.addresses[directory].address != nil {
		return selected
	}
	for _, other := range o.servers {
		if len(selected.addresses) > 0 && other.addresses[directory].address != nil &&
			(source == nil || !source.getObservation(directory).isLive(now) && other.getObservation(directory).isLive(now)) {
			source = other
		}
	}
	return source
}

// listCandidates returns the moves that the playlists alone suggest, the best first.
func (o *origin) listCandidates(now time.Time) (moves []*move) {
	if !o.isRedundant() {
		return nil
	}
	delivered := o.measureDelivery(now)
	for _, other := range o.servers {
		if other == o.selected {
			continue
		}
		candidate := o.newMove(other, delivered == coverage{}, now)
		isBetter := candidate.measureCoverage().exceeds(delivered)
		if !isBetter || other.backoff.delivered != delivered || other.backoff.startTime.IsZero() {
			other.backoff = probeBackoff{delivered, now, now}
		}
		if isBetter && !now.Before(other.backoff.retryTime) {
			moves = append(moves, candidate)
		}
	}
	slices.SortStableFunc(moves, compareMoves)
	return moves
}

// applyMove selects the server of m, unless the tracks have changed since its probe so that it is no longer better.
func (o *origin) applyMove(ctx context.Context, m *move) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if !slices.Contains(o.servers, m.server) || o.generation != m.generation || !m.isGain(now) || !m.measureCoverage().exceeds(o.measureDelivery(now)) {
		return
	}
	if m.changesEncoder() && o.isPassingSegment(now) {
		return // The boundary would follow that segment, which the other tracks would then lack.
	} else if m.changesEncoder() {
		o.generation++
		o.RequiredGeneration, o.Boundary = o.generation, m.findBoundary()
	}
	o.selected, o.start = m.server, nil
	o.saveSelection()
	for _, t := range o.tracks {
		t.graceTime = now.Add(m.measureLag())
	}
	o.renewSelectionContext(ctx)
}

// renewSelectionContext makes all tracks take their newest URLs. The caller holds the origin's mutex.
func (o *origin) renewSelectionContext(ctx context.Context) {
	o.endSelection()
	o.selectionContext, o.endSelection = context.WithCancel(ctx)
}

// superviseServers returns when ctx is done.
func (o *origin) superviseServers(ctx context.Context) {
	for wait.Sleep(ctx, selectionInterval) == nil {
		if err := o.reviewSelection(ctx); err != nil {
			o.reportError(ctx, err)
		}
	}
}

// reviewSelection probes all candidates at once, because one can hang. It applies the best as soon as no pending one can be better.
func (o *origin) reviewSelection(ctx context.Context) (err error) {
	defer recoverError(&err)
	var candidates []*move
	o.updateState(func() { candidates = o.listCandidates(time.Now()) })
	if len(candidates) == 0 {
		return nil
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	probeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results, pending := make(chan *move, len(candidates)), slices.Clone(candidates)
	for _, candidate := range candidates {
		probes.Go(func() { results <- o.probeMove(probeContext, *candidate) })
	}
	var best *move
	for len(pending) > 0 && (best == nil || compareMoves(pending[0], best) < 0) {
		probed := <-results
		pending = slices.DeleteFunc(pending, func(candidate *move) bool { return candidate.server == probed.server })
		o.updateState(func() {
			now, backoff := time.Now(), &probed.server.backoff
			backoff.retryTime = now.Add(min(max(2*selectionInterval, now.Sub(backoff.startTime)/8), 2*multivariantInterval))
			if probed.isGain(now) && (best == nil || compareMoves(probed, best) < 0) {
				best = probed
			}
		})
	}
	if best != nil {
		o.applyMove(ctx, best)
	}
	return nil
}
