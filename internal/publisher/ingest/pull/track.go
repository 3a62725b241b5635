package pull

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// A playlist is polled every pollFraction of a target duration, from firstPollFraction of a segment after its last change on.
	pollFraction, firstPollFraction = 0.1, 0.7
	defaultTargetDuration           = 2 * time.Second
	// startSegmentCount segments let a viewer start at once.
	startSegmentCount = media.MaxLiveLagSegments
	// A playlist that is at most maxStaleCount segments behind an earlier version, for at most that many target durations, comes from a cache.
	maxStaleCount = 3
	// unknownBacklog is that of a track before its first playlist.
	unknownBacklog = time.Hour
	// pacingInterval separates two checks of the other tracks' backlogs.
	pacingInterval = 10 * time.Millisecond
)

// track follows one media playlist.
type track struct {
	origin    *origin
	directory string
	stop      func()
	// The origin's mutex guards address, and backlog: the listed media that the track has yet to pass on, or 0 while it fails.
	address *url.URL
	backlog time.Duration

	// nextSequence is valid once isPositioned is set.
	nextSequence uint64
	isPositioned bool
	// initName is that of the last initialization section that was passed on.
	initName string
	isEnded  bool
	// staleTime is when the playlist first lacked the last segment, and failureTime when the next one first failed. Each is zero otherwise.
	staleTime, failureTime time.Time
}

func (t *track) getPlaylistPath() string { return t.directory + "/" + playlistName }

func (t *track) followPlaylist(ctx context.Context) {
	if sequence, isFound := t.origin.target.FindLastSequence(t.getPlaylistPath()); isFound {
		t.nextSequence, t.isPositioned = sequence+1, true
	}
	for pollTime := time.Now(); wait.Sleep(ctx, time.Until(pollTime)) == nil; {
		pollTime = time.Now()
		interval, err := t.pollPlaylist(ctx)
		if t.setBacklog(0); err != nil {
			t.origin.reportError(ctx, err)
		}
		pollTime = pollTime.Add(interval)
	}
}

// pollPlaylist passes on the new segments, and returns the time until the next poll.
func (t *track) pollPlaylist(ctx context.Context) (interval time.Duration, err error) {
	t.origin.mutex.Lock()
	address := t.address
	t.origin.mutex.Unlock()
	lines, base, err := t.origin.fetchPlaylist(ctx, address)
	if err != nil {
		return retryInterval / 2, err
	}
	playlist, err := parseMediaPlaylist(base, lines)
	if err != nil || len(playlist.segments) == 0 {
		return retryInterval / 2, describeError(address, err)
	}
	playlist.targetDuration = max(cmp.Or(playlist.targetDuration, defaultTargetDuration), time.Second)
	interval = time.Duration(pollFraction * float64(playlist.targetDuration))
	firstIndex, lastIndex := t.findNextIndex(playlist), len(playlist.segments)-1
	for index := firstIndex; index <= lastIndex; index++ {
		if err := t.passSegment(ctx, playlist, index); err != nil {
			return interval, err
		}
	}
	switch {
	case playlist.isEnded && !t.isEnded && t.staleTime.IsZero():
		t.isEnded = true
		return interval, t.origin.target.AddFiles(translate.File{Path: t.getPlaylistPath(), Body: playlist.renderUpTo(lastIndex)})
	case playlist.isEnded:
		return playlist.targetDuration / 2, nil
	case firstIndex == lastIndex:
		// After a backlog or a first poll, the age of the newest segment is unknown.
		return max(interval, time.Duration(firstPollFraction*float64(playlist.segments[lastIndex].duration))), nil
	default:
		return interval, nil
	}
}

// findNextIndex returns the index of the first segment of playlist that is new, which can be the number of its segments.
func (t *track) findNextIndex(playlist *mediaPlaylist) int {
	count, first := len(playlist.segments), playlist.segments[0].sequence
	end := first + uint64(count)
	if t.isPositioned && end >= t.nextSequence {
		if t.staleTime = (time.Time{}); first > t.nextSequence {
			// The origin can have restarted with higher numbers, and replaced its initialization section.
			t.initName = ""
			t.origin.target.ReportError(fmt.Errorf("pull: the origin has removed the segments %d to %d of %s before they were fetched", t.nextSequence, first-1, t.getPlaylistPath()))
		}
		return int(max(first, t.nextSequence) - first)
	}
	if t.staleTime = cmp.Or(t.staleTime, time.Now()); t.isPositioned && !t.isEnded && end+maxStaleCount >= t.nextSequence && time.Since(t.staleTime) < maxStaleCount*playlist.targetDuration {
		return count
	}
	// The origin has started again, or this is its first playlist.
	index := max(0, count-startSegmentCount)
	if t.isPositioned && count <= 2*maxStaleCount {
		index = 0
	}
	t.nextSequence, t.isPositioned, t.initName, t.staleTime = first+uint64(index), true, "", time.Time{}
	return index
}

// passSegment fetches the segment at index. It gives that up, which leaves a gap, once it has failed for a target duration and has a successor.
func (t *track) passSegment(ctx context.Context, playlist *mediaPlaylist, index int) error {
	listed := &playlist.segments[index]
	var backlog time.Duration
	for _, later := range playlist.segments[index+1:] {
		backlog += later.duration
	}
	t.setBacklog(backlog + listed.duration)
	files, err := t.fetchFiles(ctx, listed)
	if err != nil {
		if t.failureTime = cmp.Or(t.failureTime, time.Now()); backlog == 0 && !playlist.isEnded || time.Since(t.failureTime) < playlist.targetDuration || ctx.Err() != nil {
			return err
		}
		t.origin.reportError(ctx, fmt.Errorf("the segment is skipped: %w", err))
	}
	t.waitForOtherTracks(ctx, backlog+listed.duration*3/2, playlist.targetDuration)
	t.nextSequence, t.failureTime, t.isEnded = listed.sequence+1, time.Time{}, playlist.isEnded && index == len(playlist.segments)-1
	if len(files) == 0 && !t.isEnded {
		return nil
	}
	return t.origin.target.AddFiles(append(files, translate.File{Path: t.getPlaylistPath(), Body: playlist.renderUpTo(index)})...)
}

// fetchFiles returns a segment, after its initialization section if that can be new.
func (t *track) fetchFiles(ctx context.Context, listed *segment) (files []translate.File, err error) {
	if listed.isDiscontinuity {
		t.initName = "" // This also applies to the next segment, if listed is a gap or is skipped.
	}
	if listed.isGap {
		return nil, nil
	}
	body, _, err := t.origin.fetchResource(ctx, listed.resource)
	if err != nil {
		return nil, err
	}
	if listed.initName != "" && listed.initName != t.initName {
		section, _, err := t.origin.fetchResource(ctx, listed.initSection)
		if err != nil {
			return nil, err
		}
		files, t.initName = append(files, translate.File{Path: t.directory + "/" + listed.initName, Body: section}), listed.initName
	}
	return append(files, translate.File{Path: t.directory + "/" + listed.name, Body: body}), nil
}

func (t *track) setBacklog(backlog time.Duration) {
	t.origin.mutex.Lock()
	defer t.origin.mutex.Unlock()
	t.backlog = backlog
}

// waitForOtherTracks blocks for up to timeout while another track has more than maxBacklog. In a backlog, a small
// rendition would otherwise run ahead, and the entries that it opens would pass their deadlines without the large ones.
func (t *track) waitForOtherTracks(ctx context.Context, maxBacklog, timeout time.Duration) {
	isAhead := func() bool {
		t.origin.mutex.Lock()
		defer t.origin.mutex.Unlock()
		for _, other := range t.origin.tracks {
			if other.backlog > maxBacklog {
				return true
			}
		}
		return false
	}
	for deadline := time.Now().Add(timeout); isAhead() && time.Now().Before(deadline); {
		if wait.Sleep(ctx, pacingInterval) != nil {
			return
		}
	}
}
