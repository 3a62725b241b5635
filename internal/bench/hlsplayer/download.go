package hlsplayer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// liveSyncTargetCount is how many target durations behind the playlist's end a live player starts.
	liveSyncTargetCount = 3
	// liveSyncIncreasePerStall moves the live position back after each stall, by at most one target duration in all.
	liveSyncIncreasePerStall = time.Second
	// lookUpTolerance is how close to the end of a segment a position selects the next one.
	lookUpTolerance = 250 * time.Millisecond
	// maxMissCount is the number of unchanged reloads after which the age of a playlist no longer matters.
	maxMissCount = 3
	// The player buffers maxBufferBytes, but at least minBufferGoal and at most maxBufferGoal.
	maxBufferBytes               = 60e6
	minBufferGoal, maxBufferGoal = 30 * time.Second, 600 * time.Second
)

// downloadState is the download of segments, one at a time, and the buffer that they fill.
type downloadState struct {
	// nextSequence is valid once hasPosition is set. Playback of that segment begins at startOffset.
	hasPosition, hasStarted bool
	nextSequence            uint64
	startOffset             time.Duration
	// pending holds the segments and skips that wait for their audio, and pendingDuration their media time.
	pending         []pendingEvent
	pendingDuration time.Duration
	// bufferEndTime is when playback reaches the end of what has both video and audio.
	bufferEndTime time.Time
	stallCount    int

	// request downloads segment from the level with levelIndex, and is nil between downloads.
	request    *request
	segment    segment
	levelIndex int
	// head is the first entry, while playback has begun with it and the rest of its segment has not arrived.
	head         []byte
	headDuration time.Duration
	// isMonitored is set while checkSlowDownload applies. A change of level clears it.
	isMonitored bool
	retryTime   time.Time
}

type pendingEvent struct {
	Event
	body *bytes.Buffer
}

// getBufferDuration returns that of the video.
func (s *downloadState) getBufferDuration() time.Duration {
	return max(0, time.Until(s.bufferEndTime)) + s.pendingDuration
}

func (s *downloadState) abortDownload() {
	s.request.abort()
	s.request = nil
}

// applyPlaylist sets the start position, and seeks if a frozen playhead has left the playlist. Media3 never abandons a download.
func (p *player) applyPlaylist(playlist *mediaPlaylist) {
	stream := &p.stream
	if p.isMedia3() && stream.request != nil {
		return
	}
	if stream.levelIndex != p.levels.loadIndex {
		stream.abortDownload()
	}
	switch {
	case !stream.hasStarted && stream.request == nil && len(stream.pending) == 0:
		stream.nextSequence, stream.startOffset = playlist.findSegment(p.getStartPosition(playlist))
		if stream.hasPosition = true; p.IsPlatform && !playlist.isStartPrecise {
			stream.startOffset = 0
		}
		p.audio.seek(stream.nextSequence)
	case stream.hasStarted && stream.nextSequence < playlist.getFirstSequence() && stream.getBufferDuration() == 0:
		stream.abortDownload()
		sequence, offset := playlist.findSegment(p.getLivePosition(playlist))
		p.skipUntil(sequence, false)
		stream.startOffset = offset
	}
}

// getStartPosition and getLivePosition return media time from the beginning of playlist.
func (p *player) getStartPosition(playlist *mediaPlaylist) time.Duration {
	switch offset := cmp.Or(p.manifest.startOffset, playlist.startOffset); {
	case offset != nil && *offset < 0:
		return max(0, playlist.duration+*offset)
	case offset != nil:
		return *offset
	case playlist.hasEnded:
		return 0
	}
	return p.getLivePosition(playlist)
}

func (p *player) getLivePosition(playlist *mediaPlaylist) time.Duration {
	latency := cmp.Or(playlist.holdBack, liveSyncTargetCount*playlist.targetDuration) +
		min(time.Duration(p.stream.stallCount)*liveSyncIncreasePerStall, playlist.targetDuration)
	return max(0, playlist.duration-max(latency-time.Since(playlist.loadTime), playlist.targetDuration))
}

func (m *mediaPlaylist) findSegment(position time.Duration) (sequence uint64, offset time.Duration) {
	for _, segment := range m.segments {
		if position < segment.duration-min(lookUpTolerance, segment.duration/2) {
			return segment.sequence, max(0, position)
		}
		position -= segment.duration
	}
	return m.getLastSequence() + 1, 0
}

func (p *player) skipUntil(sequence uint64, isGap bool) {
	p.stream.pending = append(p.stream.pending, pendingEvent{Event: Event{Kind: EventSkip, Sequence: p.stream.nextSequence, LastSequence: sequence - 1, IsGap: isGap}})
	p.stream.nextSequence, p.stream.startOffset, p.stream.head = sequence, 0, nil
}

// loadNextSegment chooses the level, and requests the next segment once that level's playlist lists it.
func (p *player) loadNextSegment() {
	stream := &p.stream
	if stream.request != nil || time.Now().Before(stream.retryTime) {
		return
	}
	// Media3 steps up only with three quarters of the time to the live edge in its buffer, and so never after a head.
	if stream.head == nil || !p.IsPlatform {
		p.setLoadLevel(p.chooseLevel())
	}
	level, playlist := p.levels.loading, p.levels.loading.playlist
	bufferGoal := min(max(toDuration(8*maxBufferBytes/max(1, level.peakBitrate)), minBufferGoal), maxBufferGoal)
	if playlist == nil || !stream.hasPosition || playlist.isExpired() || stream.getBufferDuration() >= bufferGoal {
		return
	}
	if stream.nextSequence < playlist.getFirstSequence() {
		p.skipUntil(playlist.getFirstSequence(), false)
	}
	for stream.request == nil && stream.nextSequence <= playlist.getLastSequence() {
		if stream.segment = playlist.segments[stream.nextSequence-playlist.getFirstSequence()]; stream.segment.isGap {
			p.skipUntil(stream.nextSequence+1, !stream.segment.isBacklog)
			continue
		}
		stream.levelIndex, stream.isMonitored = p.levels.loadIndex, true
		stream.request = p.fetch(stream.addRange(p.ctx), stream.segment.url.String(), &segmentPolicy, func(result *response) { p.handleSegment(level, result) })
	}
}

func (s *downloadState) addRange(ctx context.Context) context.Context {
	switch {
	case s.segment.headLength == 0:
		return ctx
	case s.head == nil:
		return context.WithValue(ctx, rangeKey{}, fmt.Sprintf("bytes=0-%d", s.segment.headLength-1))
	default:
		return context.WithValue(ctx, rangeKey{}, fmt.Sprintf("bytes=%d-", s.segment.headLength))
	}
}

func (m *mediaPlaylist) isExpired() bool {
	return !m.hasEnded && m.missCount < maxMissCount && time.Since(m.loadTime) > m.duration+m.targetDuration
}

func (p *player) handleSegment(level *level, result *response) {
	stream := &p.stream
	if stream.request = nil; result.err != nil {
		p.handleSegmentError(result)
		return
	}
	level.loadErrorCount, level.segmentErrorCount = 0, 0
	p.selection.recordSegment(stream.levelIndex, result.request)
	added := pendingEvent{body: result.body, Event: Event{
		Kind: EventSegment, Sequence: stream.nextSequence, StartOffset: stream.startOffset, Duration: stream.segment.duration - stream.startOffset,
		Data: result.body.Bytes(), Host: result.url.Host, Bitrate: int64(level.averageBitrate),
	}}
	switch isRange := stream.segment.headLength > 0; {
	case stream.segment.isFiller:
		p.skipUntil(stream.nextSequence+1, true)
		return
	case isRange && stream.head == nil:
		stream.head, stream.headDuration = bytes.Clone(added.Data), stream.segment.headDuration
		added.Kind, added.Duration = EventHead, stream.headDuration
	case isRange:
		added.Data = slices.Concat(stream.head, added.Data)
		fallthrough
	case stream.head != nil && bytes.HasPrefix(added.Data, stream.head):
		added.HeadLength, added.Duration = len(stream.head), stream.segment.duration-stream.headDuration
	case stream.head != nil:
		// A history cannot hold a segment in two renditions, so the rest counts as lost.
		p.skipUntil(stream.nextSequence+1, false)
		return
	}
	stream.pending, stream.pendingDuration, result.body = append(stream.pending, added), stream.pendingDuration+added.Duration, nil
	if added.Kind == EventSegment {
		stream.nextSequence, stream.startOffset, stream.head = stream.nextSequence+1, 0, nil
	}
}

// deliverSegments reports the pending events in order, each segment once its audio has arrived or has been skipped.
func (p *player) deliverSegments() {
	stream, audio := &p.stream, &p.audio
	for ; len(stream.pending) > 0; stream.pending = stream.pending[1:] {
		next := &stream.pending[0]
		duration := next.Duration
		if next.Kind != EventSkip && audio.track != nil {
			if next.Sequence >= audio.nextSequence {
				return
			}
			if next.Audio = audio.received[next.Sequence]; next.Audio == nil {
				next.Event = Event{Kind: EventSkip, Sequence: next.Sequence, LastSequence: next.Sequence}
			}
			maps.DeleteFunc(audio.received, func(sequence uint64, _ []byte) bool { return sequence < next.Sequence })
		}
		if next.Kind != EventSkip {
			stream.extendBuffer(duration)
		}
		if stream.hasStarted {
			p.HandleEvent(next.Event)
		}
		releaseBody(next.body)
		stream.pendingDuration, *next = stream.pendingDuration-duration, pendingEvent{}
	}
}

func (s *downloadState) extendBuffer(duration time.Duration) {
	if now := time.Now(); now.After(s.bufferEndTime) {
		if s.bufferEndTime = now; s.hasStarted {
			s.stallCount++
		}
	}
	s.bufferEndTime, s.hasStarted = s.bufferEndTime.Add(duration), true
}

func (p *player) handleSegmentError(result *response) {
	stream, errorCount := &p.stream, 0
	for _, level := range p.levels.list {
		errorCount += level.segmentErrorCount
	}
	failedIndex := min(stream.levelIndex, len(p.levels.list)-1)
	p.levels.list[failedIndex].segmentErrorCount++
	if errors.Is(result.err, errTimeout) {
		p.selection.recordInterruption(result.request)
	}
	isRetried, isBelowLimit, delay := p.getRetry(result, &segmentPolicy, errorCount)
	switch playlist := p.levels.loading.playlist; {
	case !isRetried && p.switchAfterError(failedIndex):
	case !isRetried && playlist != nil && stream.nextSequence < playlist.getLastSequence():
		p.skipUntil(stream.nextSequence+1, false)
	case isBelowLimit:
		stream.retryTime = time.Now().Add(delay)
	default:
		p.fatalErr = fmt.Errorf("load segment %d: %w", stream.nextSequence, result.err)
	}
}
