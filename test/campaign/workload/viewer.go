package workload

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

// errChannelEnded ends a session without a failure. An encoder that exits under a fault can end its channel.
var errChannelEnded = errors.New("the channel has ended")

// Viewer describes one session.
type Viewer struct {
	Channel string
	Host    record.Host
	// Transport is "udp", "https" or record.TransportHLS.
	Transport    string
	ReplayOffset time.Duration
	// Choice selects the home region and, for HLS, the rendition and the first steering node.
	Choice int
	// LossyAddress, if valid, is a source address whose link drops packets.
	LossyAddress netip.Addr
	// PlaysParts sets client.Options.Parts, with which steering sends the first part.
	PlaysParts   bool
	AdjustsSpeed bool
	// Audio is the language to select. MultiplexesAudio is the inverse of client.Options.SeparateAudio.
	Audio            string
	MultiplexesAudio bool
	// Subtitles is the language that a viewer of the client package selects, and Stream its stream if that outlasts the session.
	Subtitles string
	Stream    *SharedStream
	// ReadPause is how long a viewer of the client package stops reading after each segment.
	ReadPause time.Duration
	// KeepsURLs makes a plain HTTP player retry the URLs of its first join after an error.
	KeepsURLs bool
	// RewindDuration makes a plain HTTP player join with dvr, and start rewoundEntryCount entries behind.
	RewindDuration time.Duration
	// IsPlacedByBackend makes a player of record.HostSteeredHLS join at an edge.
	IsPlacedByBackend bool
	// Executable plays a session of record.HostWatch.
	Executable string
	// Browser plays a session of record.HostBrowser.
	Browser *Browser
}

// Watch plays until ctx ends, and records the session.
func (w *Workload) Watch(ctx context.Context, viewer Viewer) {
	session := &record.Session{
		Channel: viewer.Channel, Transport: viewer.Transport, ReplayOffset: viewer.ReplayOffset, IsLossy: viewer.LossyAddress.IsValid(),
		Host: viewer.Host, Audio: viewer.Audio, Subtitles: viewer.Subtitles, MultiplexesAudio: viewer.MultiplexesAudio, AdjustsSpeed: viewer.AdjustsSpeed,
		IsPlacedByBackend: viewer.IsPlacedByBackend, HomeRegion: w.newStreamOptions(viewer).RegionHint, ReadsSlowly: viewer.ReadPause > 0,
		IsPinned: w.isPinned(viewer), Subject: w.subject, MaxSessions: w.maxSessions, RewindDuration: viewer.RewindDuration,
	}
	session.Start, session.ReusesStream = w.recorder.GetTime(), viewer.Stream != nil && viewer.Stream.stream != nil
	addEvent := func(event record.Event) {
		event.Time = w.recorder.GetTime()
		if event.Type == record.EventPart {
			session.Parts = append(session.Parts, event)
		} else {
			session.Events = append(session.Events, event)
		}
	}
	var err error
	switch {
	case viewer.Host == record.HostGateway:
		err = w.playGateway(ctx, viewer, session)
	case viewer.Host == record.HostMobile:
		err = w.playMobile(ctx, viewer, session)
	case viewer.Host == record.HostWatch:
		err = w.runWatch(ctx, viewer, session)
	case viewer.Host == record.HostBrowser:
		err = viewer.Browser.playPage(ctx, w, viewer, session)
	case viewer.Host == record.HostSteeredHLS:
		err = w.playSteeredHLS(ctx, viewer, addEvent)
	case viewer.Host == record.HostDASH:
		err = w.playDASH(ctx, viewer, addEvent)
	case viewer.Transport == record.TransportHLS:
		err = w.playHLS(ctx, viewer, addEvent)
	default:
		err = w.playStream(ctx, viewer, addEvent)
	}
	switch denial := findDenial(err); {
	case errors.Is(err, errChannelEnded):
		addEvent(record.Event{Type: record.EventEnd})
	case denial == record.DenialRevoked || denial == record.DenialSessionLimit:
		addEvent(record.Event{Type: record.EventDenied, Detail: denial})
	case ctx.Err() == nil:
		addEvent(record.Event{Type: record.EventFailure, Detail: err.Error()})
	}
	// A host that takes time to stop has set the end before it.
	session.End = cmp.Or(session.End, w.recorder.GetTime())
	w.recorder.Update(func(run *record.Record) {
		session.ID = len(run.Sessions)
		run.Sessions = append(run.Sessions, session)
	})
}

func (w *Workload) newStreamOptions(viewer Viewer) client.Options {
	transport := client.TransportAuto
	if viewer.Transport == string(client.TransportHTTPS) {
		transport = client.TransportHTTPS
	}
	return client.Options{
		Token: w.udpToken, Channel: viewer.Channel, Regions: w.regions, RegionHint: w.regions[viewer.Choice%len(w.regions)].Name,
		ReplayOffset: viewer.ReplayOffset, Transport: transport, LocalAddress: viewer.LossyAddress, TLSConfig: w.viewerTLS, Parts: viewer.PlaysParts,
		AdjustSpeed: viewer.AdjustsSpeed, Audio: viewer.Audio, Subtitles: viewer.Subtitles, SeparateAudio: !viewer.MultiplexesAudio,
	}
}

// playStream returns the error that ended the stream.
func (w *Workload) playStream(ctx context.Context, viewer Viewer, addEvent func(record.Event)) error {
	shared := cmp.Or(viewer.Stream, new(SharedStream))
	defer func() {
		if viewer.Stream == nil || ctx.Err() == nil {
			shared.Close()
		}
	}()
	if err := shared.selectViewer(ctx, w, viewer); err != nil {
		return err
	}
	return w.recordStream(ctx, viewer, shared, addEvent)
}

func (w *Workload) recordStream(ctx context.Context, viewer Viewer, shared *SharedStream, addEvent func(record.Event)) error {
	var edge string
	var parts partJoiner
	if viewer.PlaysParts {
		edge = record.SourceSteering
	}
	for {
		received, err := shared.stream.ReadEvent(ctx)
		if err != nil {
			return err
		}
		if _, isEnd := received.(client.End); isEnd {
			addEvent(record.Event{Type: record.EventEnd})
		}
		if viewer.PlaysParts {
			if err := parts.checkEvent(received); err != nil {
				return err
			}
		}
		if err := checkSegmentKeys(viewer.Channel, received); err != nil {
			return err
		}
		if change, isChange := received.(client.EdgeChange); isChange {
			edge = w.edgeNames[change.Edge.String()]
		}
		event := w.convertEvent(received)
		if event.Edge = edge; event.Type == "" {
			continue
		}
		segment, isSegment := received.(client.Segment)
		if isSegment && viewer.Audio != "" {
			event.Digest, event.AudioDigest = w.computeTrackDigests(viewer, segment)
			event.SubtitleDigest = computeSubtitleDigest(segment)
		}
		addEvent(event)
		if err := shared.checkPosition(event); err != nil {
			return err
		}
		if isSegment && viewer.ReadPause > 0 {
			Sleep(ctx, viewer.ReadPause)
		}
	}
}

func (w *Workload) convertEvent(received client.Event) record.Event {
	switch event := received.(type) {
	case client.Segment:
		return record.Event{
			Type: record.EventSegment, Sequence: event.Sequence, Bitrate: event.Bitrate, Digest: computeDigest(event.Data),
			PlayAt: w.recorder.ConvertTime(event.PlayAt), Offset: event.StartOffset, Speed: event.Speed,
		}
	case client.Part:
		return record.Event{
			Type: record.EventPart, Sequence: event.Sequence, PlayAt: w.recorder.ConvertTime(event.PlayAt), Offset: event.StartOffset, Speed: event.Speed,
			EndFraction: float64(event.Offset+len(event.Data)) / float64(event.SegmentLength),
		}
	case client.Skip:
		return record.Event{Type: record.EventSkip, Sequence: event.First, LastSequence: event.Last, Detail: string(event.Reason)}
	case client.End:
		// The entry of an end has no media.
		return record.Event{Type: record.EventSkip, Sequence: event.Sequence, LastSequence: event.Sequence, Detail: record.SkipGap}
	case client.Jump:
		return record.Event{Type: record.EventJump, Sequence: event.Sequence, Offset: event.Offset, Distance: event.Distance}
	case client.EdgeChange:
		return record.Event{Type: record.EventEdge, Detail: string(event.Reason)}
	case client.RetryAfter:
		return record.Event{Type: record.EventRetryAfter, Distance: event.Delay}
	case client.StreamLate:
		return record.Event{Type: record.EventLate, Sequence: event.Sequence, Detail: event.Cause.Error()}
	case client.Unreachable:
		return record.Event{Type: record.EventUnreachable, Detail: event.Cause.Error()}
	default:
		return record.Event{}
	}
}
