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
)

// errTimestampJump ends a poll that has trusted the origin's names.
var errTimestampJump = errors.New("the timestamps do not continue the previous segment's")

// errListedGap makes a gap wait for a move, like a segment that fails.
var errListedGap = errors.New("the playlist lists a gap instead of the segment")

// track follows one media playlist.
type track struct {
	origin    *origin
	directory string
	// lifetime ends with stop.
	lifetime context.Context
	stop     func()
	// isText means subtitles, which can have segments only with their cues. They follow the other tracks, and lead none.
	isText, isAudio bool
	// The origin's mutex guards trackStatus.
	trackStatus

	history
	trackSource
	// seen is a copy of the observation of the track's playlist. lastPollTime is that of the last poll whose segments were all passed on.
	seen         observation
	lastPollTime time.Time
	// isTrusted means that address has continued the history, and that nothing has put its names in doubt since.
	isTrusted bool
	// hasFailedFetch means that the last request for a segment has failed, so that no track waits for the next.
	hasFailedFetch bool
	targetDuration time.Duration
	// initSection is the one with InitName, or nil if it must be fetched again.
	initSection []byte
	// contents and firstSighting are cleared by each segment that is passed on.
	contents      contentCache
	firstSighting *sighting
	// failureTime is when the next segment first failed, or zero. reportTime is that of the last report of a stall, or of the start.
	failureTime, reportTime time.Time
	// refreshTime is when a stall last made the track take its server's newest URL.
	refreshTime time.Time
	skipped     []skippedSegment
}

func (t *track) getPlaylistPath() string { return t.directory + "/" + playlistName }

// getStallTime returns when the next segment is overdue.
func (t *track) getStallTime() time.Time {
	return t.ProgressTime.Add(getStallTimeout(t.targetDuration))
}

// isStalled does not wait for the long segments of subtitles if another track has restarted.
func (t *track) isStalled() (isStalled bool) {
	t.updateStatus(func() { isStalled = t.isText && t.origin.restartTime.After(t.ProgressTime) })
	return isStalled || time.Now().After(t.getStallTime())
}

// newTrack loads the track's history. The caller holds the origin's mutex.
func (o *origin) newTrack(ctx context.Context, directory, mediaType string) *track {
	t := &track{origin: o, directory: directory, isText: mediaType == "SUBTITLES", isAudio: mediaType == "AUDIO", contents: contentCache{}, targetDuration: defaultTargetDuration, reportTime: time.Now()}
	t.lifetime, t.stop = context.WithCancel(ctx)
	o.target.LoadState(directory, &t.history)
	t.trackStatus = trackStatus{backlog: unknownBacklog, passed: t.history, passedTargetDuration: t.targetDuration, ingestedGeneration: t.Generation, graceTime: time.Now()}
	o.generation = max(o.generation, t.Generation)
	return t
}

func (t *track) followPlaylist(ctx context.Context) {
	for ctx.Err() == nil {
		t.updateSource(false)
		// A move ends the requests to the previous server, and the wait for the next poll.
		pollContext, cancel := context.WithCancel(ctx)
		stop, pollTime := context.AfterFunc(t.pollContext, cancel), time.Now()
		_ = wait.Sleep(pollContext, time.Until(pollTime.Add(t.pollSource(pollContext))))
		stop()
		cancel()
	}
}

// pollSource polls once, reports what has failed, and returns the time until the next poll.
func (t *track) pollSource(ctx context.Context) (interval time.Duration) {
	var err error
	if interval = retryInterval / 2; t.server != nil {
		interval, err = t.pollPlaylist(ctx)
	}
	t.updateStatus(func() {
		t.backlog, t.backlogContext, t.stallTime, t.hasFailed = 0, t.pollContext, t.getStallTime(), err != nil
	})
	isStalled := !t.IsEnded && t.isStalled() && (err != nil || !t.isText)
	switch {
	case ctx.Err() != nil || errors.Is(err, errServerChanged):
		return 0
	case errors.Is(err, errTimestampJump):
		t.isTrusted = false
		return 0
	case err != nil:
		// The URL can have had a token that has expired, which is no error if the multivariant playlist has another.
		if !t.updateSource(true) || isStalled {
			t.origin.reportError(ctx, err)
		}
	case isStalled:
		if t.reportStall(ctx); time.Since(t.refreshTime) > getStallTimeout(t.targetDuration) {
			t.refreshTime = time.Now()
			t.updateSource(true)
		}
	}
	return interval
}

func (t *track) reportStall(ctx context.Context) {
	if timeout := reportedStallCount * t.targetDuration; time.Since(t.ProgressTime) > timeout && time.Since(t.reportTime) > timeout {
		t.reportTime = time.Now()
		err := fmt.Errorf("the playlist has listed no new segment for over %v", timeout)
		if t.server != nil {
			err = describeError(t.address, err)
		}
		t.origin.reportError(ctx, err)
	}
}

// pollPlaylist passes on the new segments, and returns the time until the next poll.
func (t *track) pollPlaylist(ctx context.Context) (interval time.Duration, err error) {
	interval = retryInterval / 2
	defer recoverError(&err)
	pollTime := time.Now()
	playlist, err := t.origin.fetchMediaPlaylist(ctx, t.resource)
	if err != nil || len(playlist.segments) == 0 {
		return interval, err
	}
	if playlist = t.observePlaylist(playlist, pollTime); playlist == nil {
		return interval, nil
	}
	t.targetDuration, interval = playlist.targetDuration, playlist.getPollInterval()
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
	t.lastPollTime = pollTime
	switch {
	case playlist.isEnded && !t.IsEnded:
		t.IsEnded = true
		t.updateStatus(func() { t.passed = t.history })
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
	var mustJoin bool
	t.updateStatus(func() { mustJoin = t.Generation < t.origin.RequiredGeneration })
	if mustJoin || !t.hasRecords() {
		return t.findBeginning(ctx, next)
	}
	l := &locator{&t.history, playlist, t.address.Host, pollTime, func(index int) (content, error) { return t.contents.readContent(ctx, t.origin, playlist, index) }}
	found := l.locateByName()
	if isIdle := found.nextIndex == len(playlist.segments) && !playlist.isEnded; isIdle || !next.isVerified {
		next.isVerified = false
	} else {
		var err error
		if found, err = l.locateByContent(); err != nil {
			return nil, err
		}
	}
	if isRestart, err := t.decideRestart(ctx, l, found, next.isVerified); err != nil {
		return nil, err
	} else if isRestart {
		next.index, next.isRestart = l.findStartIndex(&t.seen), true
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
func (t *track) findFirstIndex(ctx context.Context, playlist *mediaPlaylist) (index int, isRestart bool) {
	sequence, isFound := t.origin.target.FindLastSequence(t.getPlaylistPath())
	if first := playlist.segments[0].sequence; isFound && sequence <= playlist.getNewest().sequence {
		// Ingest ignores the repeated segment.
		return int(max(sequence, first) - first), false
	}
	// The segments that were listed while the track waited for canBegin do not move its start.
	return t.alignFirstIndex(ctx, playlist, max(0, len(playlist.segments)-startSegmentCount-min(t.seen.advanceCount, startSegmentCount))), isFound
}

// decideRestart reports whether the origin has restarted the track. One that has stalled follows the others, because its own
// bytes can be the same as before. No answer counts before the stall, because another server may still continue the stream.
func (t *track) decideRestart(ctx context.Context, l *locator, found location, isVerified bool) (isRestart bool, err error) {
	if found.verdict == verdictContinues {
		t.firstSighting = nil
	} else if t.firstSighting == nil || l.playlist.getNewest().sequence < t.firstSighting.newest.sequence {
		t.firstSighting = &sighting{*l.playlist.getNewest(), len(l.playlist.segments)}
	}
	isStalled := t.isStalled()
	if isVerified && isStalled && found.verdict != verdictContinues && l.confirmsRestart(found, *t.firstSighting) {
		isRestart, err = t.canBegin(ctx, l.playlist)
	}
	t.updateStatus(func() {
		if t.decisionTime = time.Now(); isRestart && !t.isText && !t.isBorrowed() && !t.origin.restartTime.After(t.ProgressTime) {
			t.origin.restartTime = t.decisionTime
		}
	})
	if !isRestart && isStalled && isVerified && found.nextIndex < len(l.playlist.segments) {
		if found.verdict == verdictContinues {
			t.origin.waitForTracks(ctx, retryInterval, func(other *track) bool { return other.isUndecided(l.now) })
		}
		if t.updateStatus(func() { isRestart = t.origin.restartTime.After(t.ProgressTime) }); isRestart {
			return t.canBegin(ctx, l.playlist)
		}
	}
	return isRestart, err
}

// getSkipTimeout returns how long a segment is retried. With a backup, that includes the stall that precedes a move.
func (t *track) getSkipTimeout() (timeout time.Duration) {
	t.updateStatus(func() {
		if timeout = t.targetDuration; !t.isText && t.hasLiveBackup() {
			timeout = getStallTimeout(t.targetDuration) + retryInterval
		}
	})
	return timeout
}

// passSegment fetches the segment at next. It gives that up, which leaves a gap, once it has failed for getSkipTimeout and has a successor.
func (t *track) passSegment(ctx context.Context, next *cursor) error {
	playlist, listed := next.playlist, &next.playlist.segments[next.index]
	backlog := playlist.measureRange(next.index+1, len(playlist.segments))
	if !t.hasFailedFetch {
		t.updateStatus(func() { t.backlog, t.backlogContext = backlog+listed.duration, t.pollContext })
	}
	fetched, err := t.fetchSegment(ctx, next)
	if t.hasFailedFetch = err != nil; err != nil {
		t.updateStatus(func() { t.backlog = 0 })
		if errors.Is(err, errTimestampJump) || ctx.Err() != nil {
			return err
		}
		timeout := t.getSkipTimeout()
		if backlog == 0 {
			timeout = max(timeout, maxRetryDuration) // The stream's last segment has no gap that a retry could fill.
		}
		if t.failureTime = cmp.Or(t.failureTime, time.Now()); backlog == 0 && !playlist.isEnded || time.Since(t.failureTime) < timeout {
			return err
		}
		t.origin.reportError(ctx, fmt.Errorf("the segment is skipped: %w", err))
	}
	t.waitForBacklogs(ctx, listed, backlog)
	listTime := next.pollTime.Add(-backlog)
	if t.hasRecords() && !next.isRestart && next.number == t.getLast().Number+1 {
		listTime = estimateListTime(t.LiveTime.Add(listed.duration), listTime, next.pollTime.Sub(t.lastPollTime))
	} else if t.seen.advanceCount > 0 && t.seen.hasAdvancedTo(playlist) {
		listTime = t.seen.listTime.Add(-backlog)
	}
	passed := newPosition(listed, fetched.content, listTime)
	if err == nil {
		t.waitForPeers(ctx, next, passed)
	}
	if !t.commitRecord(next, passed, err == nil && (!listed.isGap || t.isText)) {
		return errServerChanged
	} else if err != nil && backlog > 0 && !listed.isGap {
		t.recordSkip(listed, next.number)
	}
	defer t.updateStatus(func() { t.ingestedGeneration = t.Generation })
	files := t.listFiles(listed, next.number, fetched)
	if len(files) > 0 || t.IsEnded {
		files = append(files, translate.File{Path: playlistName, Body: t.renderPlaylist(playlist, next.index, next.number)})
	}
	return t.addFiles(files...)
}

// waitForBacklogs holds listed, which backlog follows, while another track has earlier segments to pass on. A small rendition would otherwise
// run ahead, and the entries that it opens would pass their deadlines without the large ones.
func (t *track) waitForBacklogs(ctx context.Context, listed *segment, backlog time.Duration) {
	t.origin.waitForTracks(ctx, t.targetDuration, func(other *track) bool {
		// Gaps take no time to fetch, so after a move they also wait until the other tracks know their backlogs.
		isUnknown := listed.isGap && other != t && !other.isText && other.backlogContext != t.pollContext
		return !other.isHeld && (other.backlog > backlog+listed.duration*3/2 || isUnknown)
	})
}

// commitRecord adds the segment at next to the history, unless the pull has moved. A move therefore knows all that its tracks pass on.
func (t *track) commitRecord(next *cursor, passed position, isFetched bool) (isCommitted bool) {
	t.origin.mutex.Lock()
	defer t.origin.mutex.Unlock()
	if t.isHeld = false; t.pollContext != t.origin.selectionContext || t.lifetime.Err() != nil {
		return false
	}
	if t.updateGeneration(next.isRestart); next.isRestart && t.hasTimedContent(passed.content) {
		t.Records = nil // The encoder repeats its bytes, which would all look stale.
	}
	for _, other := range t.origin.tracks {
		if other.isAddition && other.addedBoundary == nil && !t.isAudio && !t.isText {
			other.addedBoundary = &boundary{Reference: passed}
		}
	}
	if next.isRestart && !isFetched {
		t.ProgressTime = time.Now() // decideRestart must not follow the same restart again.
	}
	passed.Number, next.isRestart = next.number, false
	t.addRecord(passed.record)
	t.Host, t.LiveTime, t.failureTime = t.address.Host, passed.ListTime, time.Time{}
	t.IsEnded = next.playlist.isEnded && next.index == len(next.playlist.segments)-1
	if isFetched {
		if !t.isText && !t.ProgressTime.IsZero() && time.Now().After(t.getStallTime()) {
			t.origin.recoveryTime = time.Now()
		}
		t.ProgressTime, t.isTrusted, t.firstSighting = time.Now(), true, nil
		clear(t.contents)
	}
	t.passed, t.fetched, t.fetchedContext = t.history, passed, t.pollContext
	return true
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
		t.updateStatus(func() {
			// Waiting would delay the segments that follow the gap.
			if !t.isText && t.hasLiveBackup() && !next.playlist.hasMediaAfter(next.index) {
				err = describeError(listed.address, errListedGap)
			}
		})
		return fetchedSegment{}, err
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
	case t.hasTimedContent(fetched.content) && next.number == t.getLast().Number+1:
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
