package loadgen

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
)

// viewerCertificateName is in every generated viewer certificate, whatever the machines' addresses.
const viewerCertificateName = "localhost"

func (c *Config) newTLSConfig() *tls.Config {
	return &tls.Config{RootCAs: c.TrustedAuthorities, ServerName: viewerCertificateName}
}

// hlsViewer is one stock HLS player with its emulated link.
type hlsViewer struct {
	shard        *hlsShard
	visit        *visit
	addressIndex int
	// joinURLs begins with the localURLCount of the viewer's region.
	joinURLs      []string
	localURLCount int
	// edge sent the latest segment. It is history.NoEdge before the first from an edge, and after a refusal.
	edge int
	// addressOwner is the edge at whose address the viewer reached edge. They differ after a takeover.
	addressOwner *server
	observed     observedViewer

	// mutex guards the remaining fields against the forwarder.
	mutex sync.Mutex
	link  netem.Link
	// senders holds the edge that last sent from each edge's service address.
	senders map[*server]*server
	// sentBytes came from edges since the previous event, and steeringBytes from steering since its previous segment.
	sentBytes, steeringBytes int64
}

func newHLSViewer(s *hlsShard, visit *visit, addressIndex int) (*hlsViewer, error) {
	plan := s.config.Scenario
	channel := plan.Channels[visit.channel].Name
	token, err := auth.MintToken(s.config.TokenKey, auth.Claims{
		Audience: auth.AudienceHLS, Subject: strconv.FormatUint(visit.id, 36), Channels: []string{channel},
		ExpiresAt: s.config.Start.Add(plan.Duration + tokenLifetimeMargin), Limits: s.config.getTokenLimits(),
	})
	if err != nil {
		return nil, fmt.Errorf("create viewer %d: %w", visit.id, err)
	}
	v := &hlsViewer{
		shard: s, visit: visit, addressIndex: addressIndex, edge: history.NoEdge, localURLCount: len(s.network.steering[visit.region][0]),
		link: s.network.newLink(visit), senders: map[*server]*server{},
	}
	query := url.Values{"region": {plan.Regions[visit.region].Name}, "network": {visit.formatNetworkHint(plan)}}
	if visit.replayOffset > 0 {
		query.Set("replay", fmt.Sprintf("%dms", visit.replayOffset.Milliseconds()))
	}
	// As with DNS, the viewers of a region start at different nodes of it.
	for _, nodes := range s.network.steering[visit.region] {
		first := int(visit.linkSeed % uint64(len(nodes)))
		for _, node := range slices.Concat(nodes[first:], nodes[:first]) {
			v.joinURLs = append(v.joinURLs, hlsformat.FormatJoinURL(s.network.servers[node-1].host, token, channel)+"?"+query.Encode())
		}
	}
	return v, nil
}

// play returns when the viewer has left. One that an error has stopped stays, frozen.
func (v *hlsViewer) play(ctx context.Context) {
	config := v.shard.config
	join := history.Event{Kind: history.KindJoin, Lag: max(0, v.shard.getTime()-v.visit.join), Profile: v.visit.buildProfile(config.Scenario, &v.link)}
	v.observeEvent(&join, v.visit.join)
	leaveTime := min(v.visit.leave, config.Scenario.Duration)
	ctx, cancel := context.WithDeadline(ctx, config.Start.Add(leaveTime))
	defer cancel()
	if config.BackendPlacement {
		v.requestPlacement(ctx)
	}
	var language string
	if track := v.visit.getAudioTrack(config.Scenario); track != noAudioTrack {
		language = config.Scenario.Channels[v.visit.channel].AudioTracks[track].Language
	}
	tlsConfig := config.newTLSConfig()
	if v.shard.network.external != nil {
		tlsConfig.ServerName = ""
	}
	filter := rejoinFilter{handleEvent: func(event hlsplayer.Event) { v.handleEvent(&event, min(v.shard.getTime(), leaveTime)) }}
	playerConfig := hlsplayer.Config{
		JoinURLs: v.joinURLs, LocalURLCount: v.localURLCount, Transport: hlsplayer.NewTransport(ctx, tlsConfig, v.dial, join.Profile.IsPlatform),
		AudioLanguage: language, IsPlatform: join.Profile.IsPlatform, PlatformKind: join.Profile.PlatformKind,
		HandleEvent: filter.filterEvent,
	}
	hlsplayer.Play(ctx, playerConfig)
	for ctx.Err() == nil && v.hasLostRegion(v.shard.getTime()) {
		hlsplayer.Play(ctx, playerConfig)
	}
	<-ctx.Done()
	v.observeEvent(&history.Event{Kind: history.KindLeave}, min(v.shard.getTime(), leaveTime))
	// Only the link must outlive the viewer, for the packets that close its connections.
	v.joinURLs, v.observed = nil, observedViewer{}
}

// dial connects only to the scenario's own servers.
func (v *hlsViewer) dial(ctx context.Context, host string) (net.Conn, error) {
	server := v.findServer(host)
	if server == nil {
		return nil, fmt.Errorf("%s is not a node of the scenario", host)
	}
	connection, err := v.shard.forwarder.Dial(ctx, v.addressIndex, server.address)
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		v.shard.mutex.Lock()
		defer v.shard.mutex.Unlock()
		v.shard.observer.recorder.GetResult().Health.UnopenedSocketCount++
	}
	return connection, err
}

func (v *hlsViewer) findServer(host string) *server {
	return v.shard.network.resolveHost(host)
}

func (v *hlsViewer) handleEvent(source *hlsplayer.Event, now time.Duration) {
	event := history.Event{Sequence: source.Sequence}
	switch source.Kind {
	case hlsplayer.EventSegment, hlsplayer.EventHead:
		v.recordSender(v.findServer(source.Host), now)
		if source.Kind == hlsplayer.EventHead || source.HeadLength > 0 {
			v.observeEvent(v.describeMedia(history.KindPart, source, now), now)
		}
		if source.Kind == hlsplayer.EventHead {
			return
		}
		event = *v.describeMedia(history.KindSegment, source, now)
		if source.HeadLength == 0 {
			v.shard.mutex.Lock()
			v.shard.observer.observeSegmentDuration(int(v.visit.channel), source.StartOffset+source.Duration)
			v.shard.mutex.Unlock()
		}
	case hlsplayer.EventSkip:
		event.Kind, event.LastSequence, event.IsMissing = history.KindSkip, source.LastSequence, source.IsGap
	case hlsplayer.EventStreamLate:
		event.Kind = history.KindStreamLate
	case hlsplayer.EventRefusal:
		event.Kind, v.edge = history.KindRetryAfter, history.NoEdge
	case hlsplayer.EventFailed:
		event.Kind, event.Error, v.edge = history.KindFailed, source.Err.Error(), history.NoEdge
	}
	v.observeEvent(&event, now)
}

// describeMedia returns the event for the whole segment of source or, with history.KindPart, for its new bytes.
func (v *hlsViewer) describeMedia(kind history.Kind, source *hlsplayer.Event, now time.Duration) *history.Event {
	channel, references := int(v.visit.channel), v.shard.network.references
	event := &history.Event{Kind: kind, Sequence: source.Sequence, Length: len(source.Data), StartOffset: source.StartOffset, PlayAt: now}
	if source.Kind == hlsplayer.EventHead {
		event.Length = references.plan.Schedules[channel].GetLength(0, source.Sequence)
	}
	if kind == history.KindPart {
		event.PartOffset, event.PartLength = source.HeadLength, len(source.Data)-source.HeadLength
		event.StartOffset = v.shard.config.Scenario.Channels[channel].SegmentDuration * time.Duration(source.HeadLength) / time.Duration(event.Length)
	}
	// A playlist may list a segment of a lower rendition than its own.
	event.Bitrate = references.findBitrate(channel, source.Sequence, event.Length, source.Bitrate)
	event.Digest = references.computeDigest(channel, event, source.Data[event.PartOffset:])
	if track := v.visit.getAudioTrack(v.shard.config.Scenario); track != noAudioTrack {
		if includeAudio(event, len(source.Audio)); !references.isPublishedAudio(channel, track, source.Sequence, source.Audio) {
			event.Digest = media.ComputeDigest(source.Audio)
		}
	}
	return event
}

// recordSender attaches the viewer to an edge that has sent a segment. If steering has, its whole connection counts as media.
func (v *hlsViewer) recordSender(owner *server, now time.Duration) {
	v.mutex.Lock()
	sender := cmp.Or(v.senders[owner], owner)
	v.mutex.Unlock()
	if !sender.isEdge {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.shard.observer.run.AddSteeringMediaBytes(now, v.steeringBytes)
		v.sentBytes, v.steeringBytes = v.sentBytes+v.steeringBytes, 0
	} else if sender.node != v.edge {
		event := history.Event{Kind: history.KindAttached}
		// An edge that takes its service address back moves the viewer from a working edge, so the rules for rebalancing apply.
		if sender == owner && owner == v.addressOwner && v.edge != history.NoEdge {
			event.Reason = history.ReasonRebalance
		}
		v.edge, v.addressOwner = sender.node, owner
		v.observeEvent(&event, now)
	}
}

// observeEvent completes event with the fields that all kinds share.
func (v *hlsViewer) observeEvent(event *history.Event, now time.Duration) {
	s := v.shard
	event.Viewer, event.Time, event.Edge = v.visit.id, now, v.edge
	v.mutex.Lock()
	describeLink(event, &v.link, &s.config.Scenario.Channels[v.visit.channel], now)
	event.SentBytes, v.sentBytes = v.sentBytes, 0
	v.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observer.observeEvent(&v.observed, event)
}
