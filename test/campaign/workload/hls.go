package workload

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	playlistPollInterval = time.Second
	// rewoundEntryCount exceeds the 16 entries from which a viewer with dvr has a replay's priority.
	rewoundEntryCount = 18
	// pinnedUserAgent is that of ffmpeg. An edge redirects a player that it knows as pinned, and refuses an unknown one, which it expects to fail over.
	pinnedUserAgent = "Lavf/61.7.100"
)

// errProtocol marks a response that no correct server sends.
var errProtocol = errors.New("protocol violation")

var errAudioNotListed = errors.New("the audio playlist does not list the segment")

// hlsPlayer follows a live playlist, and joins again after any error.
type hlsPlayer struct {
	workload   *Workload
	httpClient *http.Client
	addEvent   func(record.Event)
	// nextSequence is 0 before the first playlist.
	nextSequence uint64
	// audioURL is the playlist of the selected audio track, or nil.
	audioURL *url.URL
	// machine is set by traceMachine.
	machine string
	// canRewind is set if the player has joined with dvr.
	canRewind bool
}

// formatJoinURL selects the steering node by choice.
func (w *Workload) formatJoinURL(channel string, choice int) string {
	region := w.regions[choice%len(w.regions)]
	steering := region.Steering[choice/len(w.regions)%len(region.Steering)]
	return fmt.Sprintf("https://%s/hls/%s/%s/index.m3u8", steering, w.hlsToken, channel)
}

func joinHLS(ctx context.Context, httpClient *http.Client, joinURL string) ([]*url.URL, error) {
	playlist, _, err := fetchURL(ctx, httpClient, joinURL)
	if err != nil {
		return nil, err
	}
	variants, err := parseVariants(playlist)
	if err != nil {
		return nil, errors.Join(errProtocol, err)
	}
	return variants, nil
}

func fetchEntries(ctx context.Context, httpClient *http.Client, playlistURL *url.URL) ([]playlistEntry, error) {
	playlist, finalURL, err := fetchURL(ctx, httpClient, playlistURL.String())
	if err != nil {
		return nil, err
	}
	entries, err := parseEntries(playlist)
	if err != nil {
		return nil, errors.Join(errProtocol, err)
	}
	if finalURL != playlistURL.String() {
		base, _, _ := strings.Cut(finalURL, "?")
		for index := range entries {
			entries[index].redirectedURL = base
		}
	}
	return entries, nil
}

// pinnedTransport sends pinnedUserAgent with each request.
type pinnedTransport struct{ *http.Transport }

func (t pinnedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("User-Agent", pinnedUserAgent)
	return t.Transport.RoundTrip(request)
}

// isPinned reports whether viewer models a player that depends on the service address of its edge.
func (w *Workload) isPinned(viewer Viewer) bool { return viewer.KeepsURLs && w.FindServingEdge != nil }

func (w *Workload) playHLS(ctx context.Context, viewer Viewer, addEvent func(record.Event)) error {
	player := &hlsPlayer{workload: w, httpClient: newHTTPClient(w.viewerTLS), addEvent: addEvent, canRewind: viewer.RewindDuration > 0}
	if w.isPinned(viewer) {
		player.httpClient.Transport = pinnedTransport{player.httpClient.Transport.(*http.Transport)}
	}
	var query string
	if player.canRewind {
		query = "?dvr=" + viewer.RewindDuration.String()
	}
	defer player.httpClient.CloseIdleConnections()
	var variants []*url.URL
	return player.repeatJoins(ctx, viewer.Choice, func(attempt int) (err error) {
		if variants == nil || !viewer.KeepsURLs {
			if variants, err = joinHLS(ctx, player.httpClient, w.formatJoinURL(viewer.Channel, attempt)+query); err != nil {
				return err
			}
		}
		return player.followPlaylist(ctx, variants, viewer.Choice%len(variants))
	})
}

// repeatJoins calls play again after each error that a correct deployment can cause.
func (p *hlsPlayer) repeatJoins(ctx context.Context, firstAttempt int, play func(attempt int) error) error {
	for attempt := firstAttempt; ; attempt++ {
		if err := p.reportError(ctx, play(attempt)); err != nil {
			return err
		}
		Sleep(ctx, playlistPollInterval)
	}
}

// reportError records err as a notice, or returns it if it ends the session.
func (p *hlsPlayer) reportError(ctx context.Context, err error) error {
	event := record.Event{Type: record.EventUnreachable, Detail: err.Error()}
	if response, isResponse := errors.AsType[*statusError](err); isResponse {
		// The channel exists, the token is valid and only listed segments are requested, so no denial is correct.
		if response.status != http.StatusTooManyRequests && response.status != http.StatusServiceUnavailable {
			return err
		}
		if response.header.Get("Retry-After") == "" {
			return fmt.Errorf("no Retry-After header: %w", err)
		}
		event.Type = record.EventRetryAfter
	}
	if errors.Is(err, errProtocol) || errors.Is(err, errChannelEnded) || ctx.Err() != nil {
		return err
	}
	p.addEvent(event)
	return nil
}

// followPlaylist plays one rendition from one edge until a request fails.
func (p *hlsPlayer) followPlaylist(ctx context.Context, variants []*url.URL, index int) error {
	ctx, edge := p.traceMachine(ctx), p.workload.edgeNames[variants[index].Host]
	p.addEvent(record.Event{Type: record.EventEdge, Edge: edge})
	for {
		entries, err := fetchEntries(ctx, p.httpClient, variants[index])
		if err != nil {
			return err
		}
		p.selectNextSequence(entries, edge)
		hasEnded := entries[len(entries)-1].endsStream
		for _, entry := range slices.DeleteFunc(entries, func(entry playlistEntry) bool { return entry.sequence < p.nextSequence }) {
			event, err := p.fetchSegment(ctx, variants, index, entry)
			if errors.Is(err, errAudioNotListed) {
				// A backlog can push the segment out of both playlists between the two requests.
				if current, reloadErr := fetchEntries(ctx, p.httpClient, variants[index]); reloadErr == nil && current[0].sequence > entry.sequence {
					break
				}
			}
			if err != nil {
				return fmt.Errorf("%s: segment %d: %w", edge, entry.sequence, err)
			}
			event.Edge, event.Machine = edge, p.machine
			p.addEvent(event)
			p.nextSequence++
		}
		// A playlist with dvr never continues with the next stream.
		if p.canRewind && hasEnded {
			return errChannelEnded
		}
		if !Sleep(ctx, playlistPollInterval) {
			return ctx.Err()
		}
	}
}

// selectNextSequence keeps p.nextSequence within the playlist that edge has sent.
func (p *hlsPlayer) selectNextSequence(entries []playlistEntry, edge string) {
	first, startIndex := entries[0].sequence, len(entries)-1
	if p.canRewind {
		p.addEvent(record.Event{Type: record.EventWindow, Sequence: first, LastSequence: entries[startIndex].sequence})
		startIndex = max(0, len(entries)-rewoundEntryCount)
	}
	if p.nextSequence == 0 {
		p.nextSequence = entries[startIndex].sequence
	} else if p.nextSequence < first {
		p.addEvent(record.Event{Type: record.EventSkip, Edge: edge, Sequence: p.nextSequence, LastSequence: first - 1, Detail: record.SkipWindow})
		p.nextSequence = first
	}
}

func (p *hlsPlayer) fetchSegment(ctx context.Context, variants []*url.URL, index int, entry playlistEntry) (record.Event, error) {
	if len(entry.skips) > 0 {
		return entry.skips[0], nil
	}
	if entry.isGap || entry.isFiller {
		return record.Event{
			Type: record.EventSkip, Sequence: entry.sequence, LastSequence: entry.sequence, RenditionIndex: index, Detail: record.SkipGap,
		}, nil
	}
	data, finalURL, err := fetchEntry(ctx, p.httpClient, variants[index], entry)
	if err != nil {
		return record.Event{}, err
	}
	// A full edge lists a lower rendition.
	servedIndex, err := strconv.Atoi(path.Base(path.Dir(finalURL)))
	if err != nil || servedIndex > index {
		return record.Event{}, fmt.Errorf("%w: rendition %d lists %s", errProtocol, index, finalURL)
	}
	event := record.Event{Type: record.EventSegment, Sequence: entry.sequence, RenditionIndex: servedIndex, Digest: computeDigest(data)}
	if p.audioURL != nil {
		event.AudioDigest, err = fetchAudioDigest(ctx, p.httpClient, p.audioURL, "", entry.sequence)
	}
	return event, err
}

// fetchFileNames returns the name of each file of a start pathway's playlist by its media sequence number, or nil for another playlist.
// Without its position the playlist has no data: URI, whose entry cannot be derived from its neighbors, because an entry can have no file or several.
func fetchFileNames(ctx context.Context, httpClient *http.Client, playlistURL *url.URL) (map[uint64]string, error) {
	namedURL, query := *playlistURL, playlistURL.Query()
	if !query.Has("position") {
		return nil, nil
	}
	query.Del("position")
	namedURL.RawQuery = query.Encode()
	entries, err := fetchEntries(ctx, httpClient, &namedURL)
	names := map[uint64]string{}
	for _, entry := range entries {
		names[entry.sequence] = entry.fileName
	}
	return names, err
}

// fetchAudioDigest returns that of all audio files whose names begin with prefix and sequence, or "" if they are gaps.
func fetchAudioDigest(ctx context.Context, httpClient *http.Client, audioURL *url.URL, prefix string, sequence uint64) (string, error) {
	names, err := fetchFileNames(ctx, httpClient, audioURL)
	if err != nil {
		return "", err
	}
	entries, err := fetchEntries(ctx, httpClient, audioURL)
	if err != nil {
		return "", err
	}
	numbers := map[uint64]uint64{}
	for _, entry := range entries {
		name, number := entry.fileName, uint64(0)
		if strings.HasPrefix(name, "data:") {
			if name = names[entry.sequence]; name == "" {
				return "", errAudioNotListed
			}
		}
		if _, err := fmt.Sscanf(path.Base(name), prefix+"%d", &number); err != nil {
			return "", fmt.Errorf("%w: the audio file with media sequence number %d has the name %q", errProtocol, entry.sequence, name)
		}
		numbers[entry.sequence] = number
	}
	getNumber := func(entry playlistEntry) uint64 { return numbers[entry.sequence] }
	if getNumber(entries[0]) > sequence || getNumber(entries[len(entries)-1]) < sequence {
		return "", errAudioNotListed
	}
	var segment []byte
	for _, entry := range slices.DeleteFunc(entries, func(entry playlistEntry) bool {
		return entry.isGap && entry.skips == nil || getNumber(entry) != sequence
	}) {
		if segment != nil {
			entry.initFileName = ""
		}
		data, _, err := fetchEntry(ctx, httpClient, audioURL, entry)
		if err != nil {
			return "", err
		}
		segment = append(segment, data...)
	}
	if segment == nil {
		return "", nil
	}
	return computeDigest(segment), nil
}

func fetchFile(ctx context.Context, httpClient *http.Client, playlistURL *url.URL, uri string) (data []byte, finalURL string, err error) {
	if _, encoded, isInline := strings.Cut(uri, ";base64,"); isInline {
		data, err = base64.StdEncoding.DecodeString(encoded)
		return data, "", err
	}
	return fetchURL(ctx, httpClient, playlistURL.JoinPath("..", uri).String())
}

// fetchEntry returns the saved form of a segment, which for fMP4 begins with its initialization section.
func fetchEntry(ctx context.Context, httpClient *http.Client, playlistURL *url.URL, entry playlistEntry) (data []byte, finalURL string, err error) {
	if entry.redirectedURL != "" {
		if playlistURL, err = url.Parse(entry.redirectedURL); err != nil {
			return nil, "", err
		}
	}
	data, finalURL, err = fetchFile(ctx, httpClient, playlistURL, entry.fileName)
	if err == nil && entry.keyTag != "" {
		err = checkDecryption(data, entry.keyTag)
	}
	if err != nil || entry.initFileName == "" {
		return data, finalURL, err
	}
	initSection, _, err := fetchFile(ctx, httpClient, playlistURL, entry.initFileName)
	return append(initSection, data...), finalURL, err
}
