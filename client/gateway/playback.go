package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/viewer"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

const (
	// maxUnfetchedCount is how far a replay runs ahead of the player's requests before it pauses.
	maxUnfetchedCount = 3
	// endSkipReason marks the end of a stream in a playlist that continues with the next.
	endSkipReason = "end"
	// maxListingDelay leaves a segment 2.5 s to be saved and to arrive, of the 5 s in which the output must continue after a fault.
	maxListingDelay = 2500 * time.Millisecond
	// maxListingInterval keeps that delay from stretching the time between two segments beyond those 5 s.
	maxListingInterval = 4800 * time.Millisecond
)

var errReplaced = errors.New("a newer request for the multivariant playlist has replaced this playback")

// lowestRenditionLimit is a MaxBitrate that admits only the lowest rendition.
const lowestRenditionLimit = 1

var errNeedsOneRendition = errors.New("the player cannot follow a change of rendition")

var errFormatChanged = errors.New("request the multivariant playlist again")

// selection is what the URL of the multivariant playlist asks for.
type selection struct {
	// Selection has only the position.
	viewer.Selection
	maxBitrate       int64
	audio, subtitles string
	// player is the one that has asked for it.
	player hlsformat.Player
}

// needsConversion reports whether the player is VLC or uses GStreamer or libavformat, as ffmpeg, mpv and many set-top
// boxes do. It ignores every initialization section but the first, so a rendition change would corrupt its picture.
func (s *selection) needsConversion() bool {
	return s.player.IsPinned() && s.player != hlsformat.PlayerChromium
}

// playback is one media playlist and its stream, which is suspended while no player asks.
type playback struct {
	gateway *Gateway
	selection
	// number distinguishes the URLs of successive playbacks.
	number int
	// changed is signaled when the window, fetchedCounts or err changes.
	changed *sync.Cond
	window  *localhls.Window
	// fetchedCounts holds the media sequence number after the newest file that the player has requested, by playlist.
	fetchedCounts map[string]uint64
	// hasFinalReload marks each playlist of a replay that was served once more after a change of format and the request for its last file.
	hasFinalReload map[string]bool
	// fetchedEntryCount counts the entries up to the newest whose video or audio the player has requested. A player can take only the sound.
	fetchedEntryCount uint64
	converter         converter
	aligner           audioAligner
	// listsAudio means that the selected audio has a playlist of its own.
	listsAudio bool
	// trackNames holds the name under which the selected track of each kind was first listed.
	trackNames map[client.TrackKind]string
	// dateRangeEntries holds the numbers and tags of the latest segments with an EXT-X-DATERANGE.
	dateRangeEntries []*media.Entry
	// passedEnd is the end of a stream after which no segment has been listed, or nil.
	passedEnd *client.End
	// retryAfter is the last refusal, or zero once an edge has admitted the viewer.
	retryAfter client.RetryAfter
	err        error
	// isStale lasts from the suspension of a live stream until its next segment, and hasMissedSegments from a SkipMissed until then.
	isStale, hasMissedSegments bool
	maxSegmentDuration         time.Duration

	// stream is nil while it opens, and after stopStream.
	stream      eventStream
	stopStream  func()
	isSuspended bool
	idleTimer   *time.Timer
}

func newWindow(selected selection) *localhls.Window {
	if selected.IsReplay() {
		return localhls.NewWindow(localhls.ReplayListedCount)
	}
	return localhls.NewWindow(localhls.LiveListedCount)
}

// startPlayback opens the stream in the background. It ends with stopStream.
func startPlayback(g *Gateway, selected selection) *playback {
	p := &playback{
		gateway: g, selection: selected, changed: sync.NewCond(&g.mutex), window: newWindow(selected), fetchedCounts: map[string]uint64{},
		hasFinalReload: map[string]bool{}, trackNames: map[client.TrackKind]string{},
	}
	options := g.options.Stream
	options.Parts, options.AdjustSpeed, options.SeparateAudio = false, false, false
	options.StartSequence, options.StartTime, options.ReplayOffset = p.StartSequence, p.StartTime, p.ReplayOffset
	options.Audio, options.Subtitles, options.MaxBitrate = p.audio, p.subtitles, p.maxBitrate
	options.KeepCodecs = options.KeepCodecs || p.needsConversion()
	ctx, cancel := context.WithCancel(context.Background())
	p.idleTimer = time.AfterFunc(idleTimeout, func() { p.updateState(ctx, p.suspendStream) })
	p.stopStream = func() {
		cancel()
		p.idleTimer.Stop()
		p.stream = nil
	}
	g.goroutines.Go(func() {
		err := p.playStream(ctx, options)
		if p.updateState(ctx, func() { p.failPlayback(err) }) {
			g.options.HandleError(err)
		}
	})
	return p
}

func (p *playback) isAtStartPosition() bool {
	return p.err == nil && !p.window.HasEnded() && !p.isSuspended && p.fetchedCounts[localhls.MediaPlaylistName] == 0
}

// getEntryCount returns the number of segments that the window has ever held.
func (p *playback) getEntryCount() uint64 { return p.window.GetNextIndex(localhls.MediaPlaylistName) }

// hasUnfetchedFiles reports whether the player has yet to request a listed file of the video, or of the playlist with name.
func (p *playback) hasUnfetchedFiles(name string) bool {
	return p.fetchedCounts[localhls.MediaPlaylistName] < p.getEntryCount() || p.fetchedCounts[name] < p.window.GetNextIndex(name)
}

// keepStreaming resumes a suspended stream, and postpones the idle timeout.
func (p *playback) keepStreaming() {
	if p.isSuspended && p.stream != nil {
		p.stream.Resume()
	}
	p.isSuspended = false
	p.idleTimer.Reset(idleTimeout)
}

// getIdleTimeout is short if the token limits sessions. A player that changes to another gateway
// does not notify this one, whose older session would end the new one after sessioncount.MinOverlap.
func (p *playback) getIdleTimeout() time.Duration {
	if credential, err := auth.ParseCredential(p.gateway.options.Stream.Token); err == nil {
		if limits, _ := credential.GetLimits(); limits.MaxSessions > 0 { // The stream reports a malformed claim.
			return max(p.maxSegmentDuration+reloadMargin, sessioncount.MinOverlap-reloadMargin)
		}
	}
	return idleTimeout
}

func (p *playback) suspendStream() {
	p.isSuspended, p.isStale = true, !p.IsReplay()
	if p.stream != nil {
		p.stream.Suspend()
	}
}

func (p *playback) failPlayback(err error) {
	p.stopStream()
	p.err = err
	p.changed.Broadcast()
}

// updateState calls update with the mutex held, unless the stream of ctx was stopped. It reports whether it did.
func (p *playback) updateState(ctx context.Context, update func()) bool {
	p.gateway.mutex.Lock()
	defer p.gateway.mutex.Unlock()
	if ctx.Err() != nil {
		return false
	}
	update()
	p.changed.Broadcast()
	return true
}

// playStream calls receiveEvents, and discards a token that steering denies. If that was a stored token, it repeats the join with a new one.
func (p *playback) playStream(ctx context.Context, options client.Options) error {
	err := p.receiveEvents(ctx, options)
	if errors.Is(err, errNeedsOneRendition) {
		p.updateState(ctx, func() {
			options.Token, options.MaxBitrate, p.stream = p.gateway.options.Stream.Token, lowestRenditionLimit, nil
		})
		err = p.receiveEvents(ctx, options)
	}
	canRetry := false
	if auth.IsDenial(err) && options.RefreshToken != nil {
		p.updateState(ctx, func() {
			p.gateway.options.Stream.Token, p.stream, canRetry = "", nil, options.Token != "" && p.getEntryCount() == 0
		})
	}
	if !canRetry {
		return err
	}
	options.Token = ""
	return p.playStream(ctx, options)
}

// receiveEvents copies a stream into the window, until the stream fails or ctx ends.
func (p *playback) receiveEvents(ctx context.Context, options client.Options) error {
	if options.Token == "" && options.RefreshToken != nil {
		var err error
		if options.Token, err = options.RefreshToken(ctx); err != nil {
			return fmt.Errorf("get a playback token: %w", err)
		}
	}
	stream, err := p.gateway.openStream(ctx, options)
	if err != nil {
		return err
	}
	defer stream.Close()
	p.updateState(ctx, func() {
		p.stream = stream
		if p.isSuspended {
			stream.Suspend()
		}
	})
	var listingTime time.Time
	for needsDelay := !p.IsReplay(); ; {
		event, err := stream.ReadEvent(ctx)
		if err != nil {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := p.checkRenditionLimit(event, options.MaxBitrate, listingTime.IsZero()); err != nil {
			return err
		}
		p.gateway.options.HandleEvent(event)
		// A waiting player starts a segment as soon as it is listed, and would then never have a buffer.
		if segment, isSegment := event.(client.Segment); isSegment {
			if segment.Stall > 0 || needsDelay {
				var delay time.Duration
				delay, needsDelay = chooseListingDelay(time.Until(segment.PlayAt), time.Since(listingTime))
				_ = wait.Sleep(ctx, delay)
			}
			listingTime = time.Now()
		}
		p.updateState(ctx, func() { p.applyEvent(event) })
		if end, isEnd := event.(client.End); isEnd && !end.HasRestarted {
			p.updateState(ctx, p.stopStream)
		} else if p.IsReplay() {
			// A replay whose events stay unread pauses.
			p.updateState(ctx, func() {
				p.gateway.waitUntil(ctx, p, func() bool { return p.getEntryCount()-p.fetchedEntryCount < maxUnfetchedCount })
			})
		}
	}
}

// checkRenditionLimit returns an error for encrypted fMP4, which cannot be converted, if its rendition can change for a player that needs conversion.
func (p *playback) checkRenditionLimit(event client.Event, maxBitrate int64, isFirst bool) error {
	switch segment, _ := event.(client.Segment); {
	case !p.needsConversion() || !segment.IsEncrypted || segment.InitLength == 0 || maxBitrate == lowestRenditionLimit:
		return nil
	case isFirst:
		return errNeedsOneRendition
	default:
		return fmt.Errorf("the channel is now encrypted fMP4: %w", errFormatChanged)
	}
}

// chooseListingDelay returns how long to withhold a segment that plays after lead, and that has
// come interval after the last one was listed. If isShortened, the next segment makes up for the rest.
func chooseListingDelay(lead, interval time.Duration) (delay time.Duration, isShortened bool) {
	delay = min(lead, maxListingDelay)
	if interval < maxListingInterval && maxListingInterval-interval < delay {
		return maxListingInterval - interval, true
	}
	return delay, false
}

func (p *playback) applyEvent(event client.Event) {
	switch event := event.(type) {
	case client.Segment:
		p.retryAfter, p.maxSegmentDuration = client.RetryAfter{}, max(p.maxSegmentDuration, event.Duration)
		segments := p.aligner.addSegment(event)
		if len(segments) == 0 {
			return
		}
		if p.hasMissedSegments && p.fetchedCounts[localhls.MediaPlaylistName] < p.getEntryCount() {
			p.window.UnlistEntries()
		}
		p.isStale, p.hasMissedSegments = p.isStale && p.isSuspended && !p.hasMissedSegments, false
		p.listSegments(segments...)
	case client.Skip:
		if event.Remainder != nil {
			p.addRemainder(*event.Remainder)
		}
		p.listSegments(p.aligner.flushSegment()...)
		p.hasMissedSegments = p.hasMissedSegments || event.Reason == client.SkipMissed
		p.window.AddSkip(localhls.Skip{First: event.First, Last: event.Last, Reason: string(event.Reason)})
	case client.End:
		p.listSegments(p.aligner.flushSegment()...)
		if event.HasRestarted { // No player continues after EXT-X-ENDLIST.
			p.passedEnd = &event
			p.window.AddSkip(localhls.Skip{First: event.Sequence, Last: event.Sequence, Reason: endSkipReason})
		} else {
			p.window.MarkEnded(event.Tags)
		}
	case client.RetryAfter:
		p.retryAfter = event
	case client.EdgeChange:
		p.retryAfter = client.RetryAfter{}
	}
}
