package hlsplayer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

const (
	// tickInterval is the period of the rendition choice and of the check for a download that is too slow.
	tickInterval = 100 * time.Millisecond
	// rejoinDelay is the application's wait after a failed join whose answer had no Retry-After.
	rejoinDelay = time.Second
	// fallbackDelay is the application's wait for the multivariant playlist of its first URL, and then for playback, as in docs/guides/hls-join.md.
	fallbackDelay = 2500 * time.Millisecond
)

// EventKind selects which fields of an Event are set.
type EventKind uint8

// The kinds of Event.
const (
	// EventSegment delivers a complete segment.
	EventSegment EventKind = iota + 1
	// EventHead delivers a playlist entry that is the beginning of a segment. That segment's EventSegment or EventSkip follows.
	EventHead
	// EventSkip passes Sequence to LastSequence without playing them.
	EventSkip
	// EventRefusal is a response with Retry-After.
	EventRefusal
	// EventFailed is a fatal error after the start of playback. The player has stopped.
	EventFailed
	// EventStreamLate is each time at which the code of docs/guides/hls.md shows its notice of an interruption.
	EventStreamLate
)

// Event is one observation of a player.
type Event struct {
	Kind                   EventKind
	Sequence, LastSequence uint64
	// IsGap is set for a skip of media that the playlist marks as missing.
	IsGap bool

	// Data is valid during Config.HandleEvent. Host sent it, and Bitrate is its variant's average.
	// Audio is the segment of the separate audio track, if there is one.
	Data, Audio []byte
	Host        string
	Bitrate     int64
	// StartOffset is the position in the segment at which playback starts or continues.
	StartOffset time.Duration
	// Duration is the media time that the event adds to the buffer. HeadLength bytes of an EventSegment were in an EventHead.
	Duration   time.Duration
	HeadLength int

	Err error
}

// Config describes one viewer.
type Config struct {
	// JoinURLs holds multivariant playlists. A join that fails is repeated with the next.
	JoinURLs []string
	// LocalURLCount of them are in the viewer's region. If the first is silent for fallbackDelay, the join continues with the one after those.
	LocalURLCount int
	// Transport must be the viewer's own. If it has a method Preconnect(host string), the player follows Link headers.
	Transport   http.RoundTripper
	HandleEvent func(Event)
	// AudioLanguage selects among separate audio tracks.
	AudioLanguage string
	// IsPlatform selects a built-in player's header fields, start position and treatment of refusals, which
	// are those of Media3, and ignores Link headers. Its bandwidth estimate remains that of hls.js.
	IsPlatform bool
	// PlatformKind selects a built-in player's first pathway, timeouts and retries.
	PlatformKind scenario.PlatformKind
}

// player is one hls.js instance. Only the goroutine of run uses it.
type player struct {
	Config
	ctx context.Context
	// callbacks carries the results of requests and timers to that goroutine.
	callbacks chan func()
	// fatalErr ends the instance. retryAfter is from the latest refusal.
	fatalErr   error
	retryAfter time.Duration
	// fallbackTimer is nil unless the application has another URL to try.
	fallbackTimer <-chan time.Time

	manifest  *multivariantPlaylist
	steering  steeringState
	levels    levelState
	stream    downloadState
	audio     audioState
	selection selectionState
}

// Play runs the viewer until ctx is done or an error stops playback. An application
// around hls.js repeats a join that fails, so the viewer does too.
func Play(ctx context.Context, config Config) {
	for attempt := 0; ; attempt++ {
		p := &player{Config: config, callbacks: make(chan func()), selection: newSelectionState()}
		if attempt == 0 && len(config.JoinURLs) > 1 {
			p.fallbackTimer = time.After(fallbackDelay)
		}
		err := p.run(ctx, config.JoinURLs[attempt%len(config.JoinURLs)])
		if ctx.Err() != nil {
			return
		}
		if p.stream.hasStarted {
			config.HandleEvent(Event{Kind: EventFailed, Err: err})
			return
		}
		if errors.Is(err, errSilentHost) {
			attempt = max(0, config.LocalURLCount%len(config.JoinURLs)-1)
			continue
		}
		// A browser tries the next address of a name at once if one refuses the connection.
		if p.manifest == nil && errors.Is(err, errNoResponse) && (attempt+1)%len(config.JoinURLs) != 0 {
			continue
		}
		select {
		case <-time.After(cmp.Or(p.retryAfter, rejoinDelay)):
		case <-ctx.Done():
			return
		}
	}
}

func (p *player) run(ctx context.Context, joinURL string) error {
	var cancel context.CancelFunc
	p.ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	p.fetchWithRetries(joinURL, &manifestPolicy, 0, p.handleManifest)
	for p.fatalErr == nil {
		select {
		case callback := <-p.callbacks:
			callback()
		case <-ticker.C:
			p.checkSlowDownload()
		case <-p.fallbackTimer:
			if !p.stream.hasStarted && p.retryAfter == 0 {
				return errSilentHost
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		if p.manifest != nil && p.fatalErr == nil {
			p.deliverSegments()
			p.loadNextSegment()
			p.loadNextAudioSegment()
			// Those two may have passed a gap or read a data: URI.
			p.deliverSegments()
		}
	}
	return p.fatalErr
}

func (p *player) handleManifest(response *response) {
	err := response.err
	if err == nil {
		p.manifest, err = parseMultivariantPlaylist(response.url, response.body.String())
	}
	if err == nil && p.isMedia3() {
		err = p.applyMedia3Parser()
	}
	if err != nil {
		p.fatalErr = fmt.Errorf("load the multivariant playlist: %w", err)
		return
	}
	if p.fallbackTimer != nil {
		p.fallbackTimer = time.After(fallbackDelay)
	}
	p.startSteering()
	p.selection.setFirstLevel(p.levels.list, p.manifest.variants)
	p.setLoadLevel(p.chooseLevel())
	if p.manifest.steeringURL != nil {
		p.loadSteeringManifest(p.manifest.steeringURL)
	}
}

// post runs callback on the player's goroutine, unless the player has stopped.
func (p *player) post(callback func()) {
	select {
	case p.callbacks <- callback:
	case <-p.ctx.Done():
	}
}

func (p *player) callAfter(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { p.post(callback) })
}
