package pull

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// move is a possible change of the selected server. See selection.go.
type move struct {
	origin *origin
	server *server
	// generation is the pull's when offers were listed.
	generation int
	// offers has video first.
	offers []*offer
}

// offer is what one track would get after a move.
type offer struct {
	track *track
	// passed and seen are copies. passed has no records if the track has none in the required generation.
	passed             history
	seen               observation
	isLive, isBorrowed bool
	// hasFailedSegment means that the track's playlist on the selected server is live, but a segment of it fails.
	hasFailedSegment bool

	// probeOffer sets the rest. lag is how much of the track's passed media follows newest.
	newest                                position
	isUsable, hasNewMedia, isOtherEncoder bool
	lag                                   time.Duration
}

// newMove lists the live playlists of candidate. If isOffAir, one that has stopped can still have the rest of the stream. The caller holds the origin's mutex.
func (o *origin) newMove(candidate *server, isOffAir bool, now time.Time) *move {
	m := &move{origin: o, server: candidate, generation: o.generation}
	for _, t := range o.listMediaTracks() {
		source := o.findSource(candidate, t.directory, now)
		if source == nil {
			continue
		}
		seen := source.getObservation(t.directory)
		added := &offer{track: t, seen: *seen, isLive: seen.isLive(now), isBorrowed: source != candidate}
		if t.passed.Generation >= o.RequiredGeneration {
			added.passed = t.passed
		}
		added.hasFailedSegment = t.server != nil && t.server.getObservation(t.directory).isLive(now)
		if seen.playlist != nil && !seen.isFailing && (added.isLive || isOffAir && added.passed.hasRecords() && !added.passed.IsEnded) {
			m.offers = append(m.offers, added)
		}
	}
	m.removeMisfits(func(*offer, *offer) bool { return false })
	return m
}

// removeMisfits removes the borrowed offers for which isMisfit is true with the first of the server's own, and all of them if it has none.
func (m *move) removeMisfits(isMisfit func(borrowed, own *offer) bool) {
	own := m.findOwnOffer()
	m.offers = slices.DeleteFunc(m.offers, func(next *offer) bool { return next.isBorrowed && (own == nil || isMisfit(next, own)) })
}

func (m *move) findOwnOffer() *offer {
	if index := slices.IndexFunc(m.offers, func(next *offer) bool { return !next.isBorrowed }); index >= 0 {
		return m.offers[index]
	}
	return nil
}

func (m *move) measureCoverage() (covered coverage) {
	for _, next := range m.offers {
		covered.addTrack(next.track)
	}
	return covered
}

func (m *move) isLive() bool {
	return slices.ContainsFunc(m.offers, func(next *offer) bool { return next.isLive })
}

// compareMoves orders the better one first.
func compareMoves(a, b *move) int {
	switch first, second := a.measureCoverage(), b.measureCoverage(); {
	case a.isLive() != b.isLive():
		return map[bool]int{true: -1, false: 1}[a.isLive()]
	case first.exceeds(second):
		return -1
	case second.exceeds(first):
		return 1
	default:
		return 0
	}
}

// isGain reports whether a stalled track would get media. If that costs another track its media, the stalled one first
// waits for its server, for up to maxRetryDuration and while the media stays listed. The caller holds the origin's mutex.
func (m *move) isGain(now time.Time) bool {
	return slices.ContainsFunc(m.offers, func(next *offer) bool {
		t, playlist := next.track, next.seen.playlist
		if !t.passed.hasRecords() && now.Sub(next.seen.firstTime) < playlist.targetDuration {
			return false // The selected server's encoder can be about to start too.
		}
		if m.changesEncoder() && t.hasIsolatedGap(now) && t.countRecentGaps(now)-next.seen.countRecentGaps(now) < recentSegmentCount {
			return false // The gap can be a single one, or can be ending on both servers.
		}
		timeout := min(maxRetryDuration, playlist.measureRange(0, len(playlist.segments))-playlist.targetDuration)
		return next.hasNewMedia && !next.isBorrowed && !t.isDelivering(now) && (now.Sub(t.passed.ProgressTime) > timeout || !m.dropsTrack(now))
	})
}

// dropsTrack reports whether the next generation would lack audio or video that has had a segment within maxRetryDuration.
func (m *move) dropsTrack(now time.Time) bool {
	return m.changesEncoder() && m.origin.hasTrack(func(t *track) bool {
		return !t.isText && t.passed.hasRecords() && t.passed.Generation == m.generation && now.Sub(t.passed.ProgressTime) <= maxRetryDuration &&
			!slices.ContainsFunc(m.offers, func(next *offer) bool { return next.track == t })
	})
}

// changesEncoder is also true if no offer could be compared with what the pull has passed on. The caller holds the origin's mutex.
func (m *move) changesEncoder() bool {
	if slices.ContainsFunc(m.offers, func(next *offer) bool { return !next.isBorrowed && next.passed.hasRecords() }) {
		return slices.ContainsFunc(m.offers, func(next *offer) bool { return !next.isBorrowed && next.isOtherEncoder })
	}
	return m.origin.hasTrack(func(t *track) bool { return t.passed.hasRecords() })
}

func (m *move) measureLag() (lag time.Duration) {
	for _, next := range m.offers {
		lag = max(lag, next.lag)
	}
	return lag
}

// findBoundary returns the start of the segment that follows all video that the tracks have passed on, or without any all audio.
// Ingest drops audio for a time without video. The caller holds the origin's mutex.
func (m *move) findBoundary() *boundary {
	reference, end := m.findOwnOffer(), time.Duration(math.MinInt64)
	hasVideo := m.origin.hasTrack(func(t *track) bool { return !t.isText && !t.isAudio && t.passed.hasRecords() })
	for _, t := range m.origin.listMediaTracks() {
		if !t.passed.hasRecords() || t.isAudio && hasVideo {
			continue
		}
		// A server can list one track later than another, so each is compared with itself if possible.
		last, newest := t.passed.getPosition(), reference.newest
		if index := slices.IndexFunc(m.offers, func(next *offer) bool { return next.track == t && !next.isBorrowed }); index >= 0 {
			newest = m.offers[index].newest
		}
		end = max(end, last.Duration-newest.measureEncoderLead(last)+newest.measureLead(reference.newest))
	}
	playlist, duration := reference.seen.playlist, max(reference.newest.Duration, time.Millisecond)
	// A stream that has long ended is followed by a new one, which begins at its live point.
	if passed := &reference.track.passed; passed.IsEnded && time.Since(passed.ProgressTime) > maxServerLag {
		end = max(end, duration-playlist.measureRange(max(0, len(playlist.segments)-startSegmentCount), len(playlist.segments)))
	}
	index, start := playlist.findIndexAt(end, duration)
	if index == len(playlist.segments) {
		start = max(duration, end.Round(duration))
	}
	return &boundary{reference.newest, start}
}

// probeMove fetches segments of each offer, and returns m without those that would not deliver.
func (o *origin) probeMove(ctx context.Context, m move) *move {
	var probes sync.WaitGroup
	for _, next := range m.offers {
		probes.Go(func() { next.isUsable = o.probeOffer(ctx, next) == nil && next.isUsable })
	}
	probes.Wait()
	m.offers = slices.DeleteFunc(slices.Clone(m.offers), func(next *offer) bool { return !next.isUsable })
	m.removeMisfits(func(borrowed, own *offer) bool {
		isFitting, isKnown := borrowed.newest.compareTimestamps(own.newest)
		return isKnown && !isFitting
	})
	return &m
}

func (o *origin) probeOffer(ctx context.Context, f *offer) (err error) {
	defer recoverError(&err)
	playlist, contents := f.seen.playlist, contentCache{}
	readContent := func(index int) (content, error) { return contents.readContent(ctx, o, playlist, index) }
	if f.newest, err = readNewestPosition(playlist, f.seen.listTime, readContent); err != nil {
		return err
	} else if !f.passed.hasRecords() {
		f.isUsable, f.hasNewMedia = true, true
		return nil
	}
	f.passed.Host = ""
	nextIndex, isProven, err := f.locate(&locator{&f.passed, playlist, f.seen.source.address.Host, time.Now(), readContent})
	for nextIndex < len(playlist.segments) && playlist.segments[nextIndex].isGap {
		nextIndex++
	}
	if f.hasNewMedia = nextIndex < len(playlist.segments); err == nil && f.hasNewMedia && f.hasFailedSegment {
		_, err = readContent(nextIndex)
	}
	hasRest := f.hasNewMedia && (isProven || !f.seen.advanceTime.IsZero())
	f.isUsable = f.isLive && f.lag <= maxBackupLagCount*playlist.targetDuration || hasRest
	return err
}

// locate sets isOtherEncoder and lag, and returns the index of the track's next segment. isProven means that bytes or dates show the playlist to be of this stream.
func (f *offer) locate(l *locator) (nextIndex int, isProven bool, err error) {
	found, err := l.locateByContent()
	if err != nil {
		return 0, false, err
	}
	last, playlist := f.passed.getPosition(), f.seen.playlist
	isProven = !last.Date.IsZero() && f.newest.Date.After(last.Date)
	offset, isTimed := f.newest.measureOffset(last.content)
	switch {
	case f.passed.IsEnded || found.verdict >= verdictUnknown:
	case found.verdict == verdictBehind:
		// Dates can also show that another encoder is behind.
		if gapDuration := l.measureFrom(l.findAnchorIndex() + 1); !isTimed || (offset+found.lag-gapDuration).Abs() <= playlist.targetDuration {
			f.lag = found.lag
			return len(playlist.segments), isProven, nil
		}
	case found.nextIndex == 0:
		return 0, isProven, nil
	default:
		// locateByContent trusts the name of a segment that fails, which another encoder can use too.
		previous, err := l.readContent(found.nextIndex - 1)
		isFitting, _ := f.newest.compareTimestamps(last)
		if err == nil || isFitting || !isTimed {
			return found.nextIndex, isProven || err == nil && previous.Digest == last.Digest, nil
		}
	}
	end := last.Duration - f.newest.measureEncoderLead(last)
	f.isOtherEncoder, f.lag = true, max(0, end-f.newest.Duration)
	nextIndex, _ = playlist.findIndexAt(end, playlist.targetDuration)
	return nextIndex, isProven, nil
}

// readNewestPosition returns the position of the newest segment, which has no content if it is a gap.
func readNewestPosition(playlist *mediaPlaylist, listTime time.Time, readContent func(index int) (content, error)) (newest position, err error) {
	var found content
	if !playlist.getNewest().isGap {
		found, err = readContent(len(playlist.segments) - 1)
	}
	return newPosition(playlist.getNewest(), found, listTime), err
}
