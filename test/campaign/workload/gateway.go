package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

var audioIDPattern = regexp.MustCompile(`audio-[0-9a-f]{8}`)

// loopbackPlayer plays a gateway's HLS output, and collects the events that its application gets.
type loopbackPlayer struct {
	workload *Workload
	session  *record.Session
	// playlistURL is nil before the multivariant playlist has arrived.
	playlistURL *url.URL
	// audioID is empty unless the audio has a playlist.
	audioID string
	// nextIndex is a media sequence number of the playlist, and nextSequence one of the origin.
	nextIndex, nextSequence uint64
	output                  []record.Event

	// mutex guards the fields below.
	mutex     sync.Mutex
	callbacks []record.Event
	edge      string
}

func (w *Workload) playGateway(ctx context.Context, viewer Viewer, session *record.Session) error {
	player := &loopbackPlayer{workload: w, session: session}
	server, err := gateway.Start(gateway.Options{Stream: w.newStreamOptions(viewer), HandleEvent: func(received client.Event) {
		event := w.convertEvent(received)
		if change, isChange := received.(client.EdgeChange); isChange {
			event.Edge = w.edgeNames[change.Edge.String()]
		}
		player.addCallback(event)
	}})
	if err != nil {
		return err
	}
	defer server.Close()
	defer player.finishSession()
	return player.followOutput(ctx, server.GetURL())
}

func (p *loopbackPlayer) addCallback(event record.Event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if event.Type == record.EventEdge {
		p.edge = event.Edge
	}
	if event.Time, event.Edge = p.workload.recorder.GetTime(), p.edge; event.Type != "" {
		p.callbacks = append(p.callbacks, event)
	}
}

// followOutput plays until ctx ends, or the gateway gives an answer that a valid token on a running channel must not get.
func (p *loopbackPlayer) followOutput(ctx context.Context, address string) error {
	httpClient := &http.Client{Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	for {
		err := p.reloadPlaylist(ctx, httpClient, address)
		response, isResponse := errors.AsType[*statusError](err)
		if isResponse && response.status == http.StatusNotFound && p.playlistURL == nil {
			return errChannelEnded
		}
		if isRefusal := isResponse && response.status == http.StatusServiceUnavailable && response.header.Get("Retry-After") != ""; err != nil && !isRefusal {
			return err
		}
	}
}

func (p *loopbackPlayer) reloadPlaylist(ctx context.Context, httpClient *http.Client, address string) error {
	if p.playlistURL == nil {
		playlist, _, err := fetchURL(ctx, httpClient, address)
		if err != nil {
			return err
		}
		variants, variantErr := parseVariants(playlist)
		base, err := url.Parse(address)
		if err := errors.Join(variantErr, err); err != nil {
			return err
		}
		p.playlistURL, p.audioID = base.ResolveReference(variants[0]), string(audioIDPattern.Find(playlist))
	}
	entries, err := fetchEntries(ctx, httpClient, p.playlistURL)
	index := slices.IndexFunc(entries, func(entry playlistEntry) bool { return entry.sequence >= p.nextIndex })
	if index < 0 && err == nil && entries[len(entries)-1].endsStream {
		return errChannelEnded
	} else if index < 0 {
		return err
	}
	if err = p.fetchSegment(ctx, httpClient, entries[index]); err != nil {
		// A backlog can push a segment out of the gateway between the two requests.
		if current, reloadErr := fetchEntries(ctx, httpClient, p.playlistURL); reloadErr == nil && current[0].sequence > entries[index].sequence {
			return nil
		}
	}
	return err
}

func (p *loopbackPlayer) fetchSegment(ctx context.Context, httpClient *http.Client, entry playlistEntry) error {
	sequence, err := strconv.ParseUint(strings.TrimSuffix(entry.fileName, path.Ext(entry.fileName)), 10, 64)
	if err != nil {
		return err
	}
	data, _, err := fetchEntry(ctx, httpClient, p.playlistURL, entry)
	if err != nil {
		return fmt.Errorf("segment %d: %w", sequence, err)
	}
	segment := record.Event{Type: record.EventSegment, Sequence: sequence, Digest: computeDigest(data)}
	segment.Detail = segment.Digest
	if p.session.MultiplexesAudio {
		segment.Digest, segment.AudioDigest = computeSampleDigests(data)
	} else if p.audioID != "" {
		// The number keeps the gateway from holding the reload.
		audioURL := p.playlistURL.ResolveReference(&url.URL{Path: p.audioID + ".m3u8", RawQuery: "_HLS_msn=0"})
		if segment.AudioDigest, err = fetchAudioDigest(ctx, httpClient, audioURL, p.audioID+"-", sequence); err != nil && !errors.Is(err, errAudioNotListed) {
			return fmt.Errorf("audio of segment %d: %w", sequence, err)
		}
	}
	events := append(slices.Clone(entry.skips), segment)
	if entry.sequence > p.nextIndex && p.nextSequence > 0 {
		events = slices.Insert(events, 0, record.Event{Type: record.EventSkip, Sequence: p.nextSequence, LastSequence: events[0].Sequence - 1, Detail: record.SkipWindow})
	}
	for _, event := range events {
		event.Time = p.workload.recorder.GetTime()
		p.output = append(p.output, event)
	}
	p.nextIndex, p.nextSequence = entry.sequence+1, sequence+1
	return nil
}

// finishSession merges the callback's events into the output. A segment keeps the time and the digests of the output.
func (p *loopbackPlayer) finishSession() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var notices []record.Event
	var outputTime time.Duration
	// The last segments can reach the output before their callback, and are then left out.
	var describedCount int
	for _, event := range p.callbacks {
		switch event.Type {
		case record.EventSegment:
			// A stream that was opened again can repeat a sequence number in another rendition. Detail is the digest of the output's bytes.
			index := slices.IndexFunc(p.output, func(output record.Event) bool {
				return output.Detail == event.Digest && output.Sequence == event.Sequence
			})
			if index < 0 && p.session.MultiplexesAudio {
				index = p.findTrimmedSegment(event.Sequence)
			}
			if index >= describedCount {
				output := p.output[index]
				event.Time, event.Digest, event.AudioDigest = output.Time, output.Digest, output.AudioDigest
				p.output[index], outputTime, describedCount = event, output.Time, index+1
			}
			continue
		case record.EventSkip:
			event.Type = record.EventSkipNotice
		case record.EventJump:
			event.Time = max(event.Time, outputTime)
		default:
		}
		notices = append(notices, event)
	}
	p.session.Events, p.session.End = slices.Concat(p.output[:describedCount], notices), p.workload.recorder.GetTime()
	slices.SortStableFunc(p.session.Events, func(a, b record.Event) int { return cmp.Compare(a.Time, b.Time) })
}

// findTrimmedSegment returns the index in output of the segment with sequence, if it follows a join or a skip and no callback has
// its digest, or -1. The gateway multiplexes such a segment again without the audio files that precede it.
func (p *loopbackPlayer) findTrimmedSegment(sequence uint64) int {
	index := slices.IndexFunc(p.output, func(output record.Event) bool {
		return output.Type == record.EventSegment && output.Sequence == sequence
	})
	if index < 0 || index > 0 && p.output[index-1].Type == record.EventSegment && p.output[index-1].Sequence+1 == sequence ||
		slices.ContainsFunc(p.callbacks, func(event record.Event) bool { return event.Digest == p.output[index].Detail }) {
		return -1
	}
	return index
}
