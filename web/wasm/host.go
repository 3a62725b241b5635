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

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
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
	// nextSequence follows the last sequence number that window has or marks as skipped, or is 0.
	nextSequence     uint64
	nextPlayheadTime time.Duration
	// hasJumped is set from a jump until the next sample of the playhead.
	hasJumped bool
	// skippedTags waits for the next segment that window does not have yet.
	skippedTags []string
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
		if message := h.addRemainder(event); message != nil {
			return message
		}
		h.skipUpTo(event.LastSequence)
		return nil
	case viewer.EventEnd:
		if h.window.GetNewestEntry() == nil {
			return map[string]any{"kind": "failed", "message": "the channel has ended"}
		}
		if event.Sequence < h.nextSequence {
			return nil // A change of tracks has repeated the end of the previous stream.
		}
		h.window.MarkEnded("")
		h.nextSequence = event.Sequence + 1
		return map[string]any{"kind": "ended", "sequence": event.Sequence, "tags": strings.Join(event.SkippedTags, "\n"), "playlists": h.renderPlaylists()}
	case viewer.EventJump:
		// The page reports the part in delivered media when its picture seeks.
		h.hasJumped = true
		if event.Duration == event.SeekDuration {
			return nil
		}
		return map[string]any{"kind": "jump", "seconds": (event.Duration - event.SeekDuration).Seconds()}
	case viewer.EventRetryAfter:
		return map[string]any{"kind": "refusal", "seconds": event.Duration.Seconds()}
	case viewer.EventAttached:
		return map[string]any{"kind": "attached", "edge": h.peerHosts[event.Edge-1], "isMove": event.Reason != wire.ReasonJoin, "reason": event.Reason.String()}
	case viewer.EventStreamLate, viewer.EventUnreachable:
		if errors.Is(event.Err, viewer.ErrSourceLate) {
			return map[string]any{"kind": "condition", "condition": "late"}
		} else if errors.Is(event.Err, viewer.ErrTransferSlow) {
			return map[string]any{"kind": "condition", "condition": "slow"}
		}
		return map[string]any{"kind": "condition", "condition": "unreachable"}
	case viewer.EventFailed:
		denial, _ := errors.AsType[wire.Denial](event.Err)
		return map[string]any{"kind": "failed", "message": event.Err.Error(), "isDenied": auth.IsDenial(event.Err), "denialCode": denial.GetCode()}
	default:
		return nil
	}
}

func (h *host) postPlayhead(now time.Duration) {
	sequence, offset, speed := h.viewer.GetPlayhead(now)
	h.script.Call("postEvent", map[string]any{
		"kind": "playhead", "time": h.formatTime(now), "sequence": sequence, "offsetSeconds": offset.Seconds(), "speed": speed,
		"slackSeconds": h.viewer.GetLagSlack(now).Seconds(), "hasJumped": h.hasJumped,
	})
	h.hasJumped, h.nextPlayheadTime = false, now+playheadInterval
}

func (h *host) addSegment(event *viewer.Event) map[string]any {
	header, data, err := bundle.Split(event.Data)
	if err != nil {
		return map[string]any{"kind": "failed", "message": err.Error()}
	}
	h.skippedTags = viewer.TrimSkippedTags(append(h.skippedTags, event.SkippedTags...))
	// After a change of tracks, the viewer starts anew: it can repeat segments, or leave some out.
	if event.Sequence < h.nextSequence {
		return h.describeTracks(h.window.AddTracks(event.Sequence, header.Tracks))
	}
	if h.window.HasEnded() {
		h.window = localhls.NewWindow(localhls.LiveListedCount)
	}
	h.skipUpTo(event.Sequence - 1)
	if event.DefersTags {
		header.Tags = ""
	}
	header.Tags, h.skippedTags = strings.Join(append(h.skippedTags, header.Tags), "\n"), nil
	h.nextSequence = event.Sequence + 1
	entry := h.window.AddSegment(localhls.Segment{
		Sequence: event.Sequence, Data: data, InitLength: event.InitLength, Discontinuity: event.Discontinuity, Bitrate: event.Bitrate,
		Duration: event.Duration, ProgramTime: event.ProgramTime, Header: header, IsForBrowser: true,
	})
	return map[string]any{
		"kind": "segment", "index": entry.Index, "sequence": event.Sequence, "bitrate": event.Bitrate, "files": copyFiles(entry),
		"playTime": h.formatTime(event.PlayAt), "startSeconds": event.StartOffset.Seconds(), "playlists": h.renderPlaylists(),
	}
}

// addRemainder returns nil unless a skip has tracks that continue the newest segment.
func (h *host) addRemainder(event *viewer.Event) map[string]any {
	header, _, err := bundle.Split(event.Data)
	if err != nil || len(header.Tracks) == 0 {
		return nil
	}
	entry := h.window.AddRemainder(localhls.Segment{Sequence: event.Sequence, Discontinuity: event.Discontinuity, Duration: event.Duration, Header: header})
	if event.Duration > media.RemainderDuration { // The entry is a dropout's first, whose video is missing.
		h.skipUpTo(event.LastSequence)
	} else if entry != nil {
		h.nextSequence = max(h.nextSequence, event.Sequence+1)
	}
	return h.describeTracks(entry)
}

// describeTracks returns the event for an entry that has gained files, or nil if entry is.
func (h *host) describeTracks(entry *localhls.Entry) map[string]any {
	if entry == nil {
		return nil
	}
	return map[string]any{"kind": "tracks", "index": entry.Index, "files": copyFiles(entry), "playlists": h.renderPlaylists()}
}

// skipUpTo marks and reports the sequence numbers from nextSequence to last as skipped.
func (h *host) skipUpTo(last uint64) {
	if h.nextSequence > 0 && last >= h.nextSequence {
		h.window.AddSkip(localhls.Skip{First: h.nextSequence, Last: last})
		h.script.Call("postEvent", map[string]any{"kind": "skip", "first": h.nextSequence, "last": last})
		h.nextSequence = last + 1
	}
}

func (h *host) renderPlaylists() map[string]any {
	playlists := map[string]any{localhls.MultivariantName: string(h.window.RenderMultivariant(""))}
	for name, text := range h.window.RenderPlaylists() {
		playlists[name] = string(text)
	}
	return playlists
}

func copyFiles(entry *localhls.Entry) map[string]any {
	files := map[string]any{}
	for name, data := range entry.ListFiles() {
		files[name] = copyToScript(data).Get("buffer")
	}
	return files
}

func copyToScript(data []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}
