//go:build js && wasm

// The WebAssembly viewer of the browser player. src/workers/messages.js describes its interface to JavaScript.
package main

import (
	"encoding/binary"
	"math"
	"strings"
	"syscall/js"
	"time"

	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

// recordHeaderLength is the arrival time and the length that precede each datagram of a batch.
const recordHeaderLength = 10

// playheadInterval is the time between two samples of the playhead for the page.
const playheadInterval = 200 * time.Millisecond

func main() {
	h := &host{
		script: js.Global().Get("spillwayHost"), window: localhls.NewWindow(localhls.LiveListedCount),
		epochMilliseconds: js.Global().Get("performance").Get("timeOrigin").Float(),
	}
	h.script.Call("registerViewer", map[string]any{
		"startViewer":   h.exportFunction(h.startViewer),
		"selectTracks":  h.exportFunction(h.selectTracks),
		"handleBatch":   h.exportFunction(h.handleBatch),
		"replaceToken":  h.exportFunction(func(now time.Duration, arguments []js.Value) { _ = h.viewer.SetToken(now, arguments[0].String()) }),
		"handleTimeout": h.exportFunction(func(now time.Duration, _ []js.Value) { h.viewer.HandleTimeout(now) }),
		"stopViewer":    h.exportFunction(func(now time.Duration, _ []js.Value) { h.viewer.Stop(now) }),
	})
	select {}
}

// exportFunction wraps call for JavaScript, which passes the time first, and gets the next deadline.
// It calls the other functions only once startViewer has succeeded.
func (h *host) exportFunction(call func(now time.Duration, arguments []js.Value)) js.Func {
	return js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		now := h.parseTime(arguments[0].Float())
		call(now, arguments[1:])
		if h.viewer == nil || h.viewer.GetDeadline() == viewer.NoDeadline {
			return math.Inf(1)
		}
		if now >= h.nextPlayheadTime || h.hasJumped {
			h.postPlayhead(now)
		}
		return h.formatTime(min(h.viewer.GetDeadline(), h.nextPlayheadTime))
	})
}

func (h *host) startViewer(now time.Duration, arguments []js.Value) {
	options := arguments[0]
	var steering []viewer.PeerID
	for index := range options.Get("steering").Length() {
		steering = append(steering, h.resolveHost(options.Get("steering").Index(index).String()))
	}
	var err error
	if h.viewer, err = viewer.NewViewer(viewer.Config{
		Selection: viewer.Selection{Channel: options.Get("channel").String(), Tracks: formatTracks(options)}, Token: options.Get("token").String(),
		Steering: [][]viewer.PeerID{steering}, RegionHint: options.Get("region").String(), NetworkHint: options.Get("network").String(),
		MaxBitrate: int64(options.Get("maxBitrate").Float()), Player: wire.PlayerBrowser, ProvesAddress: true, AdjustsSpeed: true,
		KeepsCodecs: options.Get("keepsCodecs").Truthy(),
	}, h); err != nil {
		h.HandleEvent(viewer.Event{Kind: viewer.EventFailed, Err: err})
		return
	}
	h.viewer.Start(now)
	// The other worker sends the request, so this overlaps with the round trip.
	fec.PrepareTables()
}

func formatTracks(tracks js.Value) string {
	selection := bundle.FormatSelection(tracks.Get("audio").String(), tracks.Get("subtitles").String())
	return bundle.WithRemainders(bundle.WithCodecs(selection, strings.Fields(tracks.Get("codecs").String()), wire.MaxTracksLength), wire.MaxTracksLength)
}

func (h *host) selectTracks(now time.Duration, arguments []js.Value) {
	selection := h.viewer.GetSelection()
	selection.Tracks = formatTracks(arguments[0])
	if err := h.viewer.Select(now, selection); err != nil {
		h.HandleEvent(viewer.Event{Kind: viewer.EventFailed, Err: err})
	}
}

func (h *host) handleBatch(_ time.Duration, arguments []js.Value) {
	from, length := h.resolveHost(arguments[0].String()), arguments[1].Length()
	if length > len(h.batch) {
		h.batch = make([]byte, length)
	}
	for records := h.batch[:js.CopyBytesToGo(h.batch, arguments[1])]; len(records) > 0; {
		arrivalTime := h.parseTime(math.Float64frombits(binary.BigEndian.Uint64(records)))
		end := recordHeaderLength + int(binary.BigEndian.Uint16(records[8:]))
		h.viewer.HandleDatagram(arrivalTime, from, records[recordHeaderLength:end])
		records = records[end:]
	}
}
