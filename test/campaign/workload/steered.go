package workload

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

const (
	// These are the default timeouts of hls.js for a playlist, so only the manifest ends the wait for a silent edge in time.
	steeredHeaderTimeout, steeredRequestTimeout = 10 * time.Second, 20 * time.Second
	// pathwayPenalty is how long the player avoids a pathway after an error.
	pathwayPenalty = 10 * time.Second
)

var errNoPathway = errors.New("every pathway has failed")

// scriptTransport marks each request as one of a script player.
type scriptTransport struct{ http.RoundTripper }

func (t scriptTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Sec-Fetch-Mode", "cors")
	return t.RoundTripper.RoundTrip(request)
}

// steeredPlayback is one join of a player that follows Content Steering.
type steeredPlayback struct {
	*hlsPlayer

	// mutex guards the fields below.
	mutex        sync.Mutex
	table        *pathwayTable
	errorTimes   map[string]time.Time
	currentID    string
	leavePathway context.CancelFunc
}

// playSteeredHLS joins again only when every pathway has failed. Half of the viewers are script players.
func (w *Workload) playSteeredHLS(ctx context.Context, viewer Viewer, addEvent func(record.Event)) error {
	joinClient := newHTTPClient(w.viewerTLS)
	defer joinClient.CloseIdleConnections()
	joinClient.Transport.(*http.Transport).ResponseHeaderTimeout = steeredHeaderTimeout
	if viewer.Choice >= 1<<15 {
		joinClient = &http.Client{Timeout: joinClient.Timeout, Transport: scriptTransport{joinClient.Transport}}
	}
	player := &hlsPlayer{workload: w, httpClient: &http.Client{Timeout: steeredRequestTimeout, Transport: joinClient.Transport}, addEvent: addEvent}
	return player.repeatJoins(ctx, viewer.Choice, func(attempt int) error {
		playlist, joinURL, err := w.fetchFirstPlaylist(ctx, joinClient, viewer, attempt, addEvent)
		if err != nil {
			return err
		}
		table, err := parsePathways(playlist, joinURL, viewer.Audio)
		if err != nil {
			return err
		}
		playback := &steeredPlayback{hlsPlayer: player, table: table, errorTimes: map[string]time.Time{}, currentID: table.priority[0], leavePathway: func() {}}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return playback.followManifests(ctx) })
		group.Go(func() error { return playback.followPathways(ctx, viewer.Choice) })
		return group.Wait()
	})
}

// fetchFirstPlaylist returns the multivariant playlist of a steering node or, after a placement by the backend, of the first edge that answers.
func (w *Workload) fetchFirstPlaylist(
	ctx context.Context, joinClient *http.Client, viewer Viewer, attempt int, addEvent func(record.Event),
) (playlist []byte, joinURL string, err error) {
	joinURLs := []string{w.formatJoinURL(viewer.Channel, attempt)}
	if viewer.IsPlacedByBackend {
		if joinURLs, attempt, err = w.placeViewer(ctx, viewer.Channel, attempt); err != nil {
			return nil, "", err
		}
	}
	for _, joinURL = range joinURLs {
		playlist, joinURL, err = fetchURL(ctx, joinClient, joinURL)
		if _, isResponse := errors.AsType[*statusError](err); err == nil || isResponse {
			break
		}
	}
	if err == nil {
		addEvent(record.Event{Type: record.EventJoin, Detail: w.regions[attempt%len(w.regions)].Name})
	}
	return playlist, joinURL, err
}

// findPathway returns the ID of the first pathway without a recent error, or "". The caller holds the mutex.
func (p *steeredPlayback) findPathway() string {
	for _, id := range p.table.priority {
		if len(p.table.pathways[id].variants) > 0 && time.Since(p.errorTimes[id]) > pathwayPenalty {
			return id
		}
	}
	return ""
}

func (p *steeredPlayback) followPathways(ctx context.Context, choice int) error {
	for ctx.Err() == nil {
		pathwayContext, cancel := context.WithCancel(ctx)
		p.mutex.Lock()
		id := p.findPathway()
		selected := p.table.pathways[id]
		p.currentID, p.leavePathway = id, cancel
		p.mutex.Unlock()
		if id == "" {
			return errNoPathway
		}
		p.audioURL = selected.audioURL
		err := p.followPlaylist(pathwayContext, selected.variants, choice%len(selected.variants))
		hasMoved := pathwayContext.Err() != nil
		cancel()
		// Status 409 makes a script player abort its other requests, and ask again.
		if response, isResponse := errors.AsType[*statusError](err); hasMoved || isResponse && response.status == http.StatusConflict {
			continue
		}
		if err := p.reportError(ctx, err); err != nil {
			return err
		}
		p.mutex.Lock()
		p.errorTimes[id] = time.Now()
		p.mutex.Unlock()
	}
	return ctx.Err()
}

// followManifests repeats a failed request at the same URL, because a player knows no other.
func (p *steeredPlayback) followManifests(ctx context.Context) error {
	for {
		p.mutex.Lock()
		address, query, _ := strings.Cut(p.table.manifestURL, "?")
		address += "?_HLS_pathway=" + url.QueryEscape(p.currentID) + "&" + query
		p.mutex.Unlock()
		manifest := steeringManifest{TTL: 1}
		body, _, err := fetchURL(ctx, p.httpClient, address)
		if _, isResponse := errors.AsType[*statusError](err); isResponse {
			// A player stops polling after one refusal.
			return errors.Join(errProtocol, err)
		} else if err == nil {
			if err := errors.Join(json.Unmarshal(body, &manifest), p.applyManifest(&manifest)); err != nil {
				return errors.Join(errProtocol, err)
			}
		}
		if !Sleep(ctx, time.Duration(manifest.TTL)*time.Second) {
			return ctx.Err()
		}
	}
}

func (p *steeredPlayback) applyManifest(manifest *steeringManifest) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.table.applyManifest(manifest)
	if p.findPathway() != p.currentID {
		p.leavePathway()
	}
	return err
}
