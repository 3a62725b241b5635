package pull

import (
	"context"
	"errors"
	"slices"
	"time"
)

// This file has a track's part of the rules in selection.go.

// errServerChanged ends a poll whose segment is from a server that is no longer selected.
var errServerChanged = errors.New("the pull has changed its server")

// trackSource is where a track gets its playlist. The track writes it with the origin's mutex.
type trackSource struct {
	// resource is on server, and is kept while it works. server is nil if none has the track.
	resource
	server *server
	// pollContext is the origin's selectionContext at the time of the choice.
	pollContext context.Context
}

// updateSource follows the selection. With isRefresh, it also takes the server's newest URL. It reports whether the URL has changed.
func (t *track) updateSource(isRefresh bool) (isChanged bool) {
	t.updateStatus(func() {
		o, previous := t.origin, t.trackSource
		isKept := t.pollContext == o.selectionContext && slices.Contains(o.servers, t.server) && (t.server == o.selected || o.selected.addresses[t.directory].address == nil)
		if isKept && !isRefresh {
			return
		}
		t.trackSource = trackSource{server: o.findSource(o.selected, t.directory, time.Now()), pollContext: o.selectionContext}
		if t.server == nil {
			return
		}
		t.resource = t.server.addresses[t.directory]
		if t.server != previous.server {
			if seen := t.server.getObservation(t.directory); seen.playlist != nil && !seen.isFailing {
				t.resource = seen.source
			}
			if previous.pollContext != nil {
				t.Host = "" // Two servers can have one host.
			}
			t.firstSighting, t.failureTime, t.lastPollTime, t.hasFailedFetch = nil, time.Time{}, time.Time{}, false
			clear(t.contents)
		}
		if isChanged = previous.address == nil || previous.address.String() != t.address.String(); isChanged {
			t.isTrusted, t.initSection = false, nil
		}
	})
	return isChanged
}

// isBorrowed reports whether the selected server lacks the track. The caller holds the origin's mutex.
func (t *track) isBorrowed() bool { return t.server != t.origin.selected }

// hasLiveBackup reports whether a move can continue the track. Subtitles move with any other track. The caller holds the origin's mutex.
func (t *track) hasLiveBackup() bool {
	return slices.ContainsFunc(t.origin.servers, func(other *server) bool {
		for directory, seen := range other.observations {
			if other != t.origin.selected && other != t.server && seen.isWatched && (t.isText || directory == t.directory) && seen.canBeLive(time.Now()) {
				return true
			}
		}
		return false
	})
}

// countRecentGaps is that of the track's playlist. The caller holds the origin's mutex.
func (t *track) countRecentGaps(now time.Time) int {
	if t.server == nil {
		return 0
	}
	return t.server.getObservation(t.directory).countRecentGaps(now)
}

// hasIsolatedGap reports whether the track's server lists a gap for it while it delivers other video. The caller holds the origin's mutex.
func (t *track) hasIsolatedGap(now time.Time) bool {
	return t.countRecentGaps(now) > 0 && t.origin.hasTrack(func(other *track) bool {
		return other.hasPassedVideo() && other.countRecentGaps(now) == 0 && other.isDelivering(now)
	})
}

// observePlaylist returns playlist without its end while another server can continue the stream, or nil if it has the dates of an earlier stream.
func (t *track) observePlaylist(playlist *mediaPlaylist, pollTime time.Time) *mediaPlaylist {
	visible, isStale := *playlist, false
	t.updateStatus(func() {
		seen := t.server.getObservation(t.directory)
		seen.addPlaylist(t.resource, playlist, pollTime)
		t.seen, t.passedTargetDuration = *seen, playlist.targetDuration
		visible.isEnded = playlist.isEnded && (t.IsEnded || !t.hasLiveBackup())
		if date := playlist.getNewest().date; t.origin.isRedundant() && t.hasRecords() && !date.IsZero() {
			isStale = t.getLast().Date.Sub(date) > maxServerLag && !seen.hasAdvancedTo(playlist)
		}
	})
	if isStale {
		return nil
	}
	return &visible
}

// findPeer returns the last segment of the selected server in the pull's generation. The caller holds the origin's mutex.
func (t *track) findPeer() (last position, isFound bool) {
	for _, other := range t.origin.tracks {
		if other != t && !other.isText && !other.isBorrowed() && other.passed.hasRecords() && other.passed.Generation == t.origin.generation && other.passed.LiveTime.After(last.ListTime) {
			last, isFound = other.passed.getPosition(), true
		}
	}
	return last, isFound
}

// canBegin reports whether the track may take its first segment, or the first of a generation, from playlist. That must be live or fit the other tracks.
func (t *track) canBegin(ctx context.Context, playlist *mediaPlaylist) (bool, error) {
	var peer position
	var isRedundant, hasPeer, isBorrowed, isJoin, isMoveDue, awaitsVideo bool
	t.updateStatus(func() {
		o := t.origin
		peer, hasPeer = t.findPeer()
		isRedundant, isBorrowed, isJoin = o.isRedundant(), t.isBorrowed(), !t.hasRecords() || t.Generation < o.generation
		awaitsVideo = t.awaitsVideo()
		isMoveDue = t.hasLiveBackup() && min(time.Since(t.ProgressTime), time.Since(t.graceTime)) < 2*getStallTimeout(t.targetDuration)
	})
	hasAdvanced := t.seen.hasAdvancedTo(playlist)
	switch {
	case !isRedundant:
		return !awaitsVideo, nil
	case !isJoin && !isBorrowed:
		return hasAdvanced && t.seen.advanceTime.After(t.ProgressTime) && !isMoveDue, nil
	case !hasPeer:
		return !t.isText && !isBorrowed && (hasAdvanced || t.findJoinBoundary() != nil && t.seen.playlist.isEnded), nil
	case t.isText:
		return hasAdvanced || !playlist.isEnded, nil
	case hasAdvanced && !isBorrowed:
		return true, nil
	}
	newest, err := t.readNewestPosition(ctx, playlist)
	isFitting, isKnown := newest.compareTimestamps(peer)
	return err == nil && (isFitting || !isKnown && hasAdvanced), err
}

// awaitsVideo reports whether t is an added track, and no video has reached ingest since. Only that shows whether its encoder is a new one.
// The caller holds the origin's mutex.
func (t *track) awaitsVideo() bool {
	return t.isAddition && !t.hasRecords() && t.origin.hasTrack((*track).hasPassedVideo) && (t.addedBoundary == nil || !t.origin.hasTrack(func(other *track) bool {
		return other.hasPassedVideo() && other.ingestedGeneration == t.origin.generation
	}))
}

// hasPassedVideo requires the origin's mutex.
func (t *track) hasPassedVideo() bool { return !t.isAudio && !t.isText && t.passed.hasRecords() }

func (t *track) readNewestPosition(ctx context.Context, playlist *mediaPlaylist) (position, error) {
	return readNewestPosition(playlist, t.seen.listTime, func(index int) (content, error) { return t.contents.readContent(ctx, t.origin, playlist, index) })
}

// findJoinBoundary returns that of the last move, or nil if the server has restarted since, or no playlist can still list it.
func (t *track) findJoinBoundary() (found *boundary) {
	t.updateStatus(func() {
		if o := t.origin; o.generation == o.RequiredGeneration && o.Boundary != nil && time.Since(o.Boundary.Reference.ListTime) < maxServerLag {
			found = o.Boundary
		}
	})
	return found
}

// findBeginning returns nil, or the first segment of a track that has no record in the required generation.
func (t *track) findBeginning(ctx context.Context, next *cursor) (*cursor, error) {
	playlist := next.playlist
	if canBegin, err := t.canBegin(ctx, playlist); !canBegin {
		return nil, err
	}
	if start := t.findJoinBoundary(); start != nil {
		newest, _ := t.readNewestPosition(ctx, playlist) // Without its content, dates and numbers decide.
		next.index = start.findIndex(playlist, newest)
	} else if next.index = max(0, len(playlist.segments)-startSegmentCount); !t.hasRecords() {
		next.index, next.isRestart = t.findFirstIndex(ctx, playlist)
	}
	if next.index == len(playlist.segments) {
		return nil, nil
	}
	next.number, next.isRestart = playlist.segments[0].sequence+uint64(next.index), next.isRestart || t.hasRecords()
	return next, nil
}

// alignFirstIndex returns the segment with which another track has just begun, or that at addedBoundary, or else index. Each has waited for canBegin from another time on.
func (t *track) alignFirstIndex(ctx context.Context, playlist *mediaPlaylist, index int) int {
	o, isRedundant := t.origin, false
	var added *boundary
	if t.updateStatus(func() { isRedundant, added = o.isRedundant(), t.addedBoundary }); !isRedundant && added == nil {
		return index
	}
	newest, _ := t.readNewestPosition(ctx, playlist) // Without its content, dates and numbers decide.
	if !isRedundant {
		return added.findIndex(playlist, newest)
	}
	t.updateStatus(func() {
		if o.start == nil || time.Since(o.start.Reference.ListTime) > reportedStallCount*t.targetDuration {
			o.start = &boundary{newest, -playlist.measureRange(index, len(playlist.segments)-1)}
		} else {
			index = min(o.start.findIndex(playlist, newest), len(playlist.segments)-1)
		}
	})
	return index
}

// waitForPeers holds the segment at fetched until the other tracks have theirs for the same time, or a move for one of them is overdue. commitRecord must follow.
func (t *track) waitForPeers(ctx context.Context, next *cursor, fetched position) {
	o := t.origin
	t.updateStatus(func() { t.fetched, t.fetchedContext, t.isHeld = fetched, t.pollContext, true })
	o.waitForTracks(ctx, time.Until(next.pollTime.Add(getStallTimeout(t.targetDuration)+retryInterval)), func(other *track) bool {
		switch {
		case other == t || other.isText || !other.passed.hasRecords() || !o.isRedundant():
			return false
		case !t.hasRecords() || t.isText && t.Generation < o.RequiredGeneration || t.Generation+1 < o.RequiredGeneration && t.Generation < other.passed.Generation:
			// Ingest would add the track to the session that the others leave.
			return other.ingestedGeneration < o.RequiredGeneration && other.isDelivering(time.Now())
		case other.isBorrowed() || !other.hasLiveBackup() || !other.isDelivering(time.Now().Add(-fetched.Duration)):
			return false
		case other.hasIsolatedGap(time.Now()):
			return false // Only a move that keeps the encoder fills it, and that continues each track at its own position.
		case other.fetchedContext != t.pollContext && other.passed.Generation < o.RequiredGeneration:
			return true
		}
		last := other.passed.getPosition()
		if other.fetchedContext == t.pollContext {
			last = other.fetched
		}
		// The other track's next segment ends no later than fetched.
		return fetched.measureLead(last)+fetched.Duration > 2*last.Duration-min(fetched.Duration, last.Duration)/4
	})
}

// updateGeneration precedes each record. A track joins the pull's generation with its first record or a restart, and begins
// the next one if it is in that already. The caller holds the origin's mutex.
func (t *track) updateGeneration(isRestart bool) {
	o := t.origin
	if isRestart {
		t.localNames, t.InitName = localNames{Generation: max(t.Generation+1, o.generation)}, ""
	} else if !t.hasRecords() {
		t.Generation = o.generation
	}
	if !o.hasTrack(func(other *track) bool { return other.passed.hasRecords() }) {
		o.firstRecordTime = time.Now()
	}
	o.generation = max(o.generation, t.Generation)
}
