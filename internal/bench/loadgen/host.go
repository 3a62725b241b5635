package loadgen

import (
	"cmp"
	"errors"
	"math/rand/v2"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// minLinkLossDropCount is how many drops on its own link explain a viewer's move, or a wait without an answer.
const minLinkLossDropCount = 2

// eventKinds omits viewer.EventRenditionChange, which the segments' bitrates imply.
var eventKinds = map[viewer.EventKind]history.Kind{
	viewer.EventSegment:     history.KindSegment,
	viewer.EventPart:        history.KindPart,
	viewer.EventSkip:        history.KindSkip,
	viewer.EventJump:        history.KindJump,
	viewer.EventRetryAfter:  history.KindRetryAfter,
	viewer.EventStreamLate:  history.KindStreamLate,
	viewer.EventAttached:    history.KindAttached,
	viewer.EventUnreachable: history.KindUnreachable,
	viewer.EventFailed:      history.KindFailed,
}

// ResolveEdge implements viewer.Host. An address that is not one of the scenario's own servers gets ID 0, to which nothing is sent.
func (v *emulatedViewer) ResolveEdge(candidate *wire.Candidate) viewer.PeerID {
	if server := v.shard.network.resolveEdge(candidate.Address); server != nil {
		return server.getPeerID()
	}
	return 0
}

func (v *emulatedViewer) findServer(id viewer.PeerID) *server {
	if id == 0 {
		return nil
	}
	return &v.shard.network.servers[id-1]
}

// SendDatagram implements viewer.Host.
func (v *emulatedViewer) SendDatagram(to viewer.PeerID, datagram []byte) {
	server := v.findServer(to)
	if v.pending != nil && server != nil && server.isEdge {
		v.routeToEdge(server)
	}
	switch {
	case server == nil || v.discardsOutput || !server.isEdge && v.clock <= v.repeatEndTime:
	case v.browserConnections != nil:
		v.sendOverSession(server, datagram)
	default:
		v.passUpstream(v.clock, server, datagram)
	}
}

// HandleEvent implements viewer.Host.
func (v *emulatedViewer) HandleEvent(source viewer.Event) {
	kind, isObserved := eventKinds[source.Kind]
	if !isObserved || v.discardsOutput {
		return
	}
	if edge := v.findServer(source.Edge); edge != v.edge {
		v.edge, v.edgeDropCount = edge, 0
	}
	event := v.startEvent(kind)
	event.Sequence, event.StartOffset = source.Sequence, source.StartOffset
	switch kind {
	case history.KindSegment, history.KindPart:
		event.Bitrate, event.Length, event.PlayAt, event.Speed = source.Bitrate, len(source.Data), source.PlayAt, source.Speed
		if kind == history.KindPart {
			event.Length, event.PartOffset, event.PartLength = source.Length, source.Offset, len(source.Data)
		}
		// Integrity is evaluated on the delivered bytes, not on the digest that the viewer reports.
		isPlayable := v.prefix.describeMedia(v.shard.network.references, &v.shard.parts, int(v.visit.channel), v.visit.getAudioTrack(v.shard.plan), event, source.Data)
		if kind == history.KindSegment {
			v.ReleaseBuffer(source.Data)
		}
		if !isPlayable {
			v.sentBytes = event.SentBytes
			return
		}
	case history.KindAttached:
		event.Reason = history.MoveReason(source.Reason.String())
	case history.KindSkip:
		event.LastSequence = source.LastSequence
		event.IsMissing = source.SkipReason == viewer.SkipGap || source.SkipReason == viewer.SkipExpired
	case history.KindStreamLate:
		event.IsUnanswered = errors.Is(source.Err, viewer.ErrNoAnswer) && v.dropCountSinceSegment < minLinkLossDropCount
	case history.KindFailed:
		event.Error = source.Err.Error()
	default:
	}
	v.observeEvent(event)
	if kind == history.KindSegment {
		v.shard.observer.observeSegmentDuration(int(v.visit.channel), source.Duration)
		v.followsLinkLoss, v.dropCountSinceSegment = false, 0
		v.delayTolerance = max(0, v.link.GetRTT()/2-maxLoopDelay-v.shard.config.TimerSlack)
		if v.browserConnections != nil {
			v.delayTolerance = browserBatchInterval
		}
	}
}

// AcquireBuffer implements viewer.Host.
func (v *emulatedViewer) AcquireBuffer(length int) []byte {
	return v.shard.buffers.acquireBuffer(length)
}

// ReleaseBuffer implements viewer.Host.
func (v *emulatedViewer) ReleaseBuffer(buffer []byte) { v.shard.buffers.releaseBuffer(buffer) }

// AcquireSessionID implements viewer.Host. The IDs are not seeded: servers
// remember them, and one cluster may serve several runs.
func (v *emulatedViewer) AcquireSessionID() wire.SessionID {
	v.followsLinkLoss = v.followsLinkLoss || v.edgeDropCount >= minLinkLossDropCount
	id := cmp.Or(v.nextSessionID, wire.SessionID(rand.Uint64()))
	v.nextSessionID = 0
	if v.pending != nil && v.pending.sessionID == 0 {
		v.pending.sessionID = id
	} else {
		v.finishHandoff()
	}
	v.shard.sessions[id] = v
	return id
}

// ReleaseSessionID implements viewer.Host.
func (v *emulatedViewer) ReleaseSessionID(id wire.SessionID) { delete(v.shard.sessions, id) }

// startEvent returns the shard's scratch event with the fields that all kinds share.
func (v *emulatedViewer) startEvent(kind history.Kind) *history.Event {
	event := &v.shard.event
	*event = history.Event{
		Kind: kind, Viewer: v.visit.id, Time: v.clock, Lag: max(0, v.shard.getTime()-v.clock-v.delayTolerance), Edge: history.NoEdge,
		SentBytes: v.sentBytes, FollowsLinkLoss: v.followsLinkLoss,
	}
	describeLink(event, &v.link, &v.shard.plan.Channels[v.visit.channel], v.clock)
	if v.edge != nil && v.edge.isEdge {
		event.Edge = v.edge.node
	}
	v.sentBytes = 0
	return event
}
