//go:build js && wasm

package main

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"syscall/js"
	"time"

	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// host implements viewer.Host with the JavaScript of its worker.
type host struct {
	script js.Value
	viewer *viewer.Viewer
	window *localhls.Window
	// epochMilliseconds is the viewer's time 0 on the clock that the page and its workers share.
	epochMilliseconds float64
	// peerHosts holds the HOST:PORT of each peer, at its ID minus 1. Only steering's authenticated replies add to it.
	peerHosts []string
	batch     []byte
}

func (h *host) parseTime(milliseconds float64) time.Duration {
	return time.Duration((milliseconds - h.epochMilliseconds) * float64(time.Millisecond))
}

func (h *host) formatTime(at time.Duration) float64 {
	return h.epochMilliseconds + float64(at)/float64(time.Millisecond)
}

func (h *host) resolveHost(hostPort string) viewer.PeerID {
	if !slices.Contains(h.peerHosts, hostPort) {
		h.peerHosts = append(h.peerHosts, hostPort)
	}
	return viewer.PeerID(slices.Index(h.peerHosts, hostPort) + 1)
}

func (h *host) ResolveEdge(candidate *wire.Candidate) viewer.PeerID {
	return h.resolveHost(candidate.HTTPSHost)
}

func (h *host) SendDatagram(to viewer.PeerID, datagram []byte) {
	h.script.Call("sendDatagram", h.peerHosts[to-1], copyToScript(datagram))
}

func (*host) AcquireSessionID() wire.SessionID {
	var id [8]byte
	_, _ = rand.Read(id[:]) // It never returns an error.
	return wire.SessionID(binary.BigEndian.Uint64(id[:]))
}

func (*host) ReleaseSessionID(wire.SessionID) {}
func (*host) AcquireBuffer(length int) []byte { return make([]byte, length) }
func (*host) ReleaseBuffer([]byte)            {}

func (h *host) HandleEvent(event viewer.Event) {
	if message := h.convertEvent(&event); message != nil {
		h.script.Call("postEvent", message)
	}
}

// convertEvent returns the ViewerEvent of src/workers/messages.js, or nil if the page needs none.
func (h *host) convertEvent(event *viewer.Event) map[string]any {
	switch event.Kind {
	case viewer.EventSegment:
		return h.addSegment(event)
	case viewer.EventSkip:
		return map[string]any{"kind": "skip", "first": event.Sequence, "last": event.LastSequence}
	case viewer.EventEnd:
		if h.window.GetNewestEntry() == nil {
			return map[string]any{"kind": "failed", "message": "the channel has ended"}
		}
		h.window.MarkEnded()
		return map[string]any{"kind": "ended", "playlist": string(h.window.RenderPlaylist(localhls.FormSaved))}
	case viewer.EventJump:
		return map[string]any{"kind": "jump", "seconds": event.Duration.Seconds()}
	case viewer.EventRetryAfter:
		return map[string]any{"kind": "refusal", "seconds": event.Duration.Seconds()}
	case viewer.EventAttached:
		return map[string]any{"kind": "attached", "edge": h.peerHosts[event.Edge-1]}
	case viewer.EventStreamLate, viewer.EventUnreachable:
		if errors.Is(event.Err, viewer.ErrSourceLate) {
			return map[string]any{"kind": "condition", "condition": "late"}
		} else if errors.Is(event.Err, viewer.ErrTransferSlow) {
			return nil
		}
		return map[string]any{"kind": "condition", "condition": "unreachable"}
	case viewer.EventFailed:
		return map[string]any{"kind": "failed", "message": event.Err.Error()}
	default:
		return nil
	}
}

func (h *host) addSegment(event *viewer.Event) map[string]any {
	header, data, err := bundle.Split(event.Data)
	if err != nil || slices.ContainsFunc(header.Tracks, func(track bundle.Track) bool { return !track.IsEmbedded }) {
		return map[string]any{"kind": "failed", "message": "the channel has alternate tracks"}
	}
	// The page keeps the media, so the window needs only the initialization section.
	entry := h.window.AddSegment(localhls.Segment{
		Sequence: event.Sequence, Data: slices.Clone(data[:event.InitLength]), InitLength: event.InitLength,
		Discontinuity: event.Discontinuity, Bitrate: event.Bitrate, Duration: event.Duration,
		ProgramTime: event.ProgramTime, Tags: strings.FieldsFunc(header.Tags, func(r rune) bool { return r == '\n' }),
	})
	return map[string]any{
		"kind": "segment", "index": entry.Index, "sequence": event.Sequence, "name": entry.GetName(), "initName": entry.InitName,
		"initLength": event.InitLength, "data": copyToScript(data).Get("buffer"), "bitrate": event.Bitrate,
		"playTime": h.formatTime(event.PlayAt), "startSeconds": event.StartOffset.Seconds(), "speed": event.Speed,
		"durationSeconds": event.Duration.Seconds(), "playlist": string(h.window.RenderPlaylist(localhls.FormSaved)),
	}
}

func copyToScript(data []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}
