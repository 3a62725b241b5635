package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// A playlist is polled every pollFraction of a target duration, from firstPollFraction of a segment after its last change on.
	pollFraction, firstPollFraction = 0.1, 0.7
	// A track without a new segment for reportedStallCount target durations reports an error.
	reportedStallCount = 3
	// maxCacheLength bounds track.contents.
	maxCacheLength = 64
)

// errTimestampJump ends a poll that has trusted the origin's names.
var errTimestampJump = errors.New("the timestamps do not continue the previous segment's")

// track follows one media playlist.
type track struct {
	origin    *origin
	directory string
	stop      func()
	// isText means subtitles, which can have segments only with their cues. They follow the other tracks, and lead none.
	isText bool
	// The origin's mutex guards addresses, which are those in the newest multivariant playlist, and trackStatus.
	addresses []resource
	trackStatus

	history
	serverChoice
	// isTrusted means that address has continued the history, and that nothing has put its names in doubt since.
	isTrusted      bool
	targetDuration time.Duration
	// initSection is the one with InitName, or nil if it must be fetched again.
	initSection []byte
	// contents and sightings are cleared by each segment that is passed on. sightings is keyed by addressIndex.
	contents  map[string]content
	sightings map[int]sighting
	// failureTime is when the next segment first failed, or zero. reportTime is that of the last report of a stall, or of the start.
	failureTime, reportTime time.Time
	skipped                 []skippedSegment
}

func (t *track) getPlaylistPath() string { return t.directory + "/" + playlistName }

// getStallTime returns when the next segment is overdue.
func (t *track) getStallTime() time.Time { return t.ProgressTime.Add(t.targetDuration * 3 / 2) }

// isStalled does not wait for the long segments of subtitles if another track has restarted.
func (t *track) isStalled() (isStalled bool) {
	t.updateStatus(func() { isStalled = t.isText && t.origin.restartTime.After(t.ProgressTime) })
	return isStalled || time.Now().After(t.getStallTime())
}

func (t *track) followPlaylist(ctx context.Context) {
	t.origin.target.LoadState(t.directory, &t.history)
	t.contents, t.sightings, t.targetDuration, t.reportTime = map[string]content{}, map[int]sighting{}, defaultTargetDuration, time.Now()
	t.updateStatus(func() { t.hasRecords, t.origin.generation = len(t.Records) > 0, max(t.origin.generation, t.Generation) })
	t.selectAddress(0)
	for pollTime := time.Now(); wait.Sleep(ctx, time.Until(pollTime)) == nil; {
		pollTime = time.Now()
		t.followOtherTracks()
		interval, err := t.pollPlaylist(ctx)
		t.updateStatus(func() { t.backlog, t.stallTime = 0, t.getStallTime() })
		isStalled := !t.IsEnded && t.isStalled() && (err != nil || !t.isText)
		switch {
		case errors.Is(err, errServerChanged):
			isStalled, interval = false, pacingInterval
		case errors.Is(err, errTimestampJump):
			t.isTrusted, interval = false, 0
		case err != nil:
			// The URL can have had a token that has expired, which is no error if the multivariant playlist has another.
			if !t.selectAddress(t.addressIndex) || isStalled {
				t.origin.reportError(ctx, err)
			}
		}
		if isStalled {
			t.leaveStalledServer(err != nil)
		}
		if err == nil && isStalled {
			t.reportStall(ctx)
		}
		pollTime = pollTime.Add(interval)
	}
}

func (t *track) reportStall(ctx context.Context) {
	if timeout := reportedStallCount * t.targetDuration; time.Since(t.ProgressTime) > timeout && time.Since(t.reportTime) > timeout {
		t.reportTime = time.Now()
		t.origin.reportError(ctx, describeError(t.address, fmt.Errorf("the playlist has listed no new segment for over %v", timeout)))
	}
}

// pollPlaylist passes on the new segments, and returns the time until the next poll.
func (t *track) pollPlaylist(ctx context.Context) (interval time.Duration, err error) {
	interval = retryInterval / 2
	defer recoverError(&err)
	pollTime := time.Now()
	lines, base, err := t.origin.fetchPlaylist(ctx, t.resource)
	if err != nil {
		return interval, err
	}
	playlist, err := parseMediaPlaylist(base, lines)
	if err != nil || len(playlist.segments) == 0 {
		return interval, describeError(t.address, err)
	}
	t.targetDuration, interval = playlist.targetDuration, time.Duration(pollFraction*float64(playlist.targetDuration))
	next, err := t.findNextSegment(ctx, playlist, pollTime)
	if next == nil {
		return interval, err
	}
	firstIndex, lastIndex := next.index, len(playlist.segments)-1
	for ; next.index <= lastIndex; next.index, next.number = next.index+1, next.number+1 {
		if err := t.passSegment(ctx, next); err != nil {
			return interval, err
		}
	}
	switch {
	case playlist.isEnded && !t.IsEnded:
		t.IsEnded = true
		return interval, t.addFiles(translate.File{Path: playlistName, Body: t.renderPlaylist(playlist, lastIndex, t.getLast().Number)})
	case playlist.isEnded:
		interval = playlist.targetDuration / 2
	case firstIndex == lastIndex:
		// After a backlog or a first poll, the age of the newest segment is unknown.
		interval = max(interval, time.Duration(firstPollFraction*float64(playlist.getNewest().duration)))
	case firstIndex > lastIndex:
		return interval, nil
	}
	return interval, t.retrySkippedSegments(ctx, playlist, pollTime)
}

// cursor is the next segment of a playlist that was requested at pollTime.
type cursor struct {
	playlist *mediaPlaylist
	pollTime time.Time
	// index can be the number of segments. number is the local one.
	index  int
	number uint64
	// isVerified means that content has shown the position, and isRestart that the segment begins a generation.
	isVerified, isRestart bool
}

// findNextSegment returns nil if playlist does not continue the history.
func (t *track) findNextSegment(ctx context.Context, playlist *mediaPlaylist, pollTime time.Time) (*cursor, error) {
	next := &cursor{playlist: playlist, pollTime: pollTime, isVerified: !t.isTrusted || t.isStalled()}
	if len(t.Records) == 0 {
		next.index, next.isRestart = t.findFirstIndex(playlist)
		next.number = playlist.segments[0].sequence + uint64(next.index)
		return next, nil
	}
	l := &locator{&t.history, playlist, t.address.Host, pollTime, func(index int) (content, error) { return t.readContent(ctx, playlist, index) }}
	found := l.locateByName()
	if isIdle := found.nextIndex == len(playlist.segments) && !playlist.isEnded; isIdle || !next.isVerified {
		next.isVerified = false
	} else {
		var err error
		if found, err = l.locateByContent(); err != nil {
			return nil, err
		}
	}
	if isRestart := t.decideRestart(ctx, l, found, next.isVerified); t.followOtherTracks() {
		return nil, nil
	} else if isRestart {
		next.index, next.isRestart = t.findRestartIndex(l), true
		next.number = playlist.segments[next.index].sequence
		return next, nil
	} else if found.verdict != verdictContinues {
		return nil, nil
	}
	next.index, next.number = found.nextIndex, t.getLast().Number+1+found.missedCount
	if found.missedCount > 0 && t.failureTime.IsZero() {
		t.origin.reportError(ctx, describeError(t.address, fmt.Errorf("the origin has removed %d segments before they were fetched", found.missedCount)))
	}
	return next, nil
}

// findFirstIndex returns where a track without a history begins. Ingest has its number if a publisher that kept no history has followed it.
func (t *track) findFirstIndex(playlist *mediaPlaylist) (index int, isRestart bool) {
	sequence, isFound := t.origin.target.FindLastSequence(t.getPlaylistPath())
	if first := playlist.segments[0].sequence; isFound && sequence <= playlist.getNewest().sequence {
		// Ingest ignores the repeated segment.
		return int(max(sequence, first) - first), false
	}
	return max(0, len(playlist.segments)-startSegmentCount), isFound
}

// decideRestart reports whether the origin has restarted the track. One that has stalled follows the others, because its own
// bytes can be the same as before. No answer counts before the stall, because another server may still continue the stream.
func (t *track) decideRestart(ctx context.Context, l *locator, found location, isVerified bool) bool {
	first, isSighted := t.sightings[t.addressIndex]
	if found.verdict == verdictContinues {
		delete(t.sightings, t.addressIndex)
	} else if !isSighted || l.playlist.getNewest().sequence < first.newest.sequence {
		first = sighting{*l.playlist.getNewest(), len(l.playlist.segments)}
		t.sightings[t.addressIndex] = first
	}
	isStalled := t.isStalled()
	isRestart := isVerified && (isStalled && found.verdict != verdictContinues && l.confirmsRestart(found, first) || t.followsRestart && found.verdict >= verdictUnknown)
	t.updateStatus(func() {
		if t.decisionTime = time.Now(); isRestart && !t.isFollowing && !t.isText && !t.origin.restartTime.After(t.ProgressTime) {
			t.origin.restartTime = t.selectPullServer()
		}
	})
	if !isRestart && isStalled && isVerified && found.nextIndex < len(l.playlist.segments) {
		if found.verdict == verdictContinues {
			t.origin.waitForTracks(ctx, retryInterval, func(other *track) bool { return other.isUndecided(l.now) })
		}
		t.updateStatus(func() { isRestart = t.origin.restartTime.After(t.ProgressTime) })
	}
	t.updateStatus(func() {
		isRestart = isRestart || t.Generation < t.origin.requiredGeneration && found.nextIndex < len(l.playlist.segments)
	})
	return isRestart
}

// readContent fetches the segment at index, once for each version of the playlist.
func (t *track) readContent(ctx context.Context, playlist *mediaPlaylist, index int) (content, error) {
	listed, newest := &playlist.segments[index], playlist.getNewest()
	key := fmt.Sprint(t.addressIndex, listed.name, listed.sequence, newest.name, newest.sequence, playlist.isEnded)
	if found, isCached := t.contents[key]; isCached {
		return found, nil
	}
	body, _, err := t.origin.fetchResource(ctx, listed.resource)
	var initSection []byte
	if err == nil && listed.initName != "" {
		initSection, _, err = t.origin.fetchResource(ctx, listed.initSection)
	}
	if err != nil {
		return content{}, err
	}
	if len(t.contents) >= maxCacheLength {
		clear(t.contents)
	}
	t.contents[key] = identifyContent(listed, initSection, body)
	return t.contents[key], nil
}

// getSkipTimeout returns how long a segment is retried. Until the track has probed a backup, that includes the stall that precedes the probe.
func (t *track) getSkipTimeout() (timeout time.Duration) {
	t.updateStatus(func() {
		if timeout = t.targetDuration; t.canSelectServer() && !t.addressTime.After(t.failureTime) {
			timeout = t.targetDuration*3/2 + retryInterval
		}
	})
	return timeout
}

// passSegment fetches the segment at next. It gives that up, which leaves a gap, once it has failed for getSkipTimeout and has a successor.
func (t *track) passSegment(ctx context.Context, next *cursor) error {
	playlist, listed := next.playlist, &next.playlist.segments[next.index]
	backlog := playlist.measureRange(next.index+1, len(playlist.segments))
	t.updateStatus(func() { t.backlog = backlog + listed.duration })
	fetched, err := t.fetchSegment(ctx, next)
	if err != nil {
		if errors.Is(err, errTimestampJump) || ctx.Err() != nil {
			return err
		}
		if t.failureTime = cmp.Or(t.failureTime, time.Now()); backlog == 0 && !playlist.isEnded || time.Since(t.failureTime) < t.getSkipTimeout() {
			return err
		}
		t.origin.reportError(ctx, fmt.Errorf("the segment is skipped: %w", err))
	}
	// In a backlog, a small rendition would otherwise run ahead, and the entries that it opens would pass their deadlines without the large ones.
	t.origin.waitForTracks(ctx, playlist.targetDuration, func(other *track) bool { return other.backlog > backlog+listed.duration*3/2 })
	if err == nil && !t.claimServer(ctx) {
		return errServerChanged
	}
	if t.updateGeneration(next.isRestart); next.isRestart && t.hasTimedContent(fetched.content) {
		t.Records = nil // The encoder repeats its bytes, which would all look stale.
	}
	if next.isRestart = false; err != nil && backlog > 0 {
		t.recordSkip(listed, next.number)
	}
	t.addRecord(record{fetched.content, next.number, listed.name, listed.sequence, listed.duration, listed.date})
	t.Host, t.LiveTime, t.failureTime = t.address.Host, next.pollTime.Add(-backlog), time.Time{}
	t.IsEnded = playlist.isEnded && next.index == len(playlist.segments)-1
	if err == nil {
		t.ProgressTime, t.isTrusted, t.isFollowing, t.followsRestart = time.Now(), true, false, false
		// Tracks that wait for passedIndex must find the segment in ingest.
		defer t.updateStatus(func() { t.passedIndex, t.hasRecords = t.addressIndex, true })
		clear(t.contents)
		clear(t.sightings)
	}
	files := t.listFiles(listed, next.number, fetched)
	if len(files) > 0 || t.IsEnded {
		files = append(files, translate.File{Path: playlistName, Body: t.renderPlaylist(playlist, next.index, next.number)})
	}
	return t.addFiles(files...)
}

// fetchedSegment has no body for a gap, and no initSection unless that was fetched with it.
type fetchedSegment struct {
	content
	body, initSection []byte
}

// fetchSegment also fetches the initialization section if that can be new.
func (t *track) fetchSegment(ctx context.Context, next *cursor) (fetched fetchedSegment, err error) {
	listed := &next.playlist.segments[next.index]
	if listed.isDiscontinuity || next.isRestart || listed.initName != t.InitName || next.isVerified && t.isStalled() {
		t.initSection = nil // This also applies to the next segment, if listed is a gap or is skipped.
	}
	if listed.isGap {
		return fetchedSegment{}, nil
	}
	if fetched.body, _, err = t.origin.fetchResource(ctx, listed.resource); err != nil {
		return fetchedSegment{}, err
	}
	initSection := t.initSection
	if initSection == nil && listed.initName != "" {
		if initSection, _, err = t.origin.fetchResource(ctx, listed.initSection); err != nil {
			return fetchedSegment{}, err
		}
		fetched.initSection = initSection
	}
	fetched.content = identifyContent(listed, initSection, fetched.body)
	switch {
	case listed.isDiscontinuity || next.isRestart || !t.hasTimestampJump(fetched.content):
		return fetched, nil
	case !next.isVerified:
		t.initSection = nil
		return fetchedSegment{}, errTimestampJump
	case t.hasTimedContent(fetched.content):
		return fetchedSegment{}, describeError(listed.address, errors.New("the segment repeats an earlier one without EXT-X-DISCONTINUITY"))
	default:
		return fetched, nil
	}
}

// listFiles returns the files of fetched with their local paths, and makes its initialization section the current one.
func (t *track) listFiles(listed *segment, number uint64, fetched fetchedSegment) (files []translate.File) {
	if fetched.initSection != nil {
		// Ingest keeps a section until a discontinuity, so a changed one needs another name.
		digest := computeDigest(fetched.initSection)
		if listed.initName == t.InitName && digest != t.InitDigest && !listed.isDiscontinuity {
			t.InitRevision++
		}
		t.initSection, t.InitName, t.InitDigest = fetched.initSection, listed.initName, digest
		files = append(files, translate.File{Path: t.formatInitPath(listed.initName), Body: fetched.initSection})
	}
	if fetched.body != nil {
		files = append(files, translate.File{Path: t.formatSegmentPath(listed, number), Body: fetched.body})
	}
	return files
}

// addFiles passes on files, whose paths are relative to the track's directory, and then saves the
// history. After a crash between the two, they are passed on again with the same paths, which ingest ignores.
func (t *track) addFiles(files ...translate.File) error {
	for index := range files {
		files[index].Path = t.directory + "/" + files[index].Path
	}
	defer t.origin.target.SaveState(t.directory, &t.history)
	return t.origin.target.AddFiles(files...)
}
