// Package historytest writes histories by script, for tests of the checker and the report.
package historytest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/media"
)

// The renditions and segment duration of the scenario of NewScript.
const (
	LowBitrate      = 1_000_000
	HighBitrate     = 4_000_000
	SegmentDuration = 2 * time.Second
)

// DeliveryDelay is how long after its save Viewer.Play delivers a segment.
const DeliveryDelay = 2500 * time.Millisecond

const scenarioText = `
duration: 60s
regions:
  - {name: north, edges: [{count: 3, capacity: 1Gbps, max_viewers: 200}]}
  - {name: south, edges: [{count: 1, capacity: 1Gbps, max_viewers: 200}]}
channels:
  - {name: match, renditions: [1Mbps, 4Mbps]}
links:
  - {name: fixed, bandwidth: 20Mbps, rtt: 20ms}
  - {name: mobile, bandwidth: 10Mbps, rtt: 50ms}
audience:
  - viewers: {0s: 10}
windows:
  early: 0s..20s
  late: 20s..60s
`

// Script is a history under construction. Its fields may be changed freely.
type Script struct {
	Scenario *scenario.Scenario
	Uploads  []history.Upload
	Faults   []*history.Fault
	Viewers  []*Viewer
	Trailer  history.Trailer
}

// NewScript returns a 60 s run of edges 0 to 2 in one region and edge 3 in
// another. Every segment is acknowledged at GetSaveTime, and is read back.
func NewScript(t testing.TB) *Script {
	t.Helper()
	plan, err := scenario.Parse([]byte(scenarioText), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	script := &Script{Scenario: plan, Trailer: history.Trailer{SentBytes: make(map[int]history.Series)}}
	for sequence := uint64(1); GetSaveTime(sequence) < plan.Duration; sequence++ {
		digests := []history.Digest{getDigest(sequence, LowBitrate), getDigest(sequence, HighBitrate)}
		script.Uploads = append(script.Uploads, history.Upload{
			Time: GetSaveTime(sequence), StartTime: GetSaveTime(sequence) - 10*time.Millisecond, Sequence: sequence, IsAcknowledged: true, Digests: digests,
		})
		script.Trailer.ReadBacks = append(script.Trailer.ReadBacks, history.ReadBack{Channel: "match", Sequence: sequence, Digests: digests})
	}
	return script
}

// GetSaveTime returns when sequence is acknowledged: 0 s for 1, 2 s for 2, and so on.
func GetSaveTime(sequence uint64) time.Duration { return time.Duration(sequence-1) * SegmentDuration }

func getDigest(sequence uint64, bitrate int64) history.Digest {
	return media.ComputeDigest(fmt.Appendf(nil, "%d/%d", sequence, bitrate))
}

// AddFault injects fault into nodes.
func (s *Script) AddFault(fault scenario.Fault, nodes ...int) {
	s.Faults = append(s.Faults, history.NewFault(&fault, nodes))
}

// Encode returns the history file.
func (s *Script) Encode(t testing.TB) []byte {
	t.Helper()
	var file bytes.Buffer
	writer := history.NewWriter(&file, s.Scenario)
	for index := range s.Uploads {
		writer.Write(history.Record{Upload: &s.Uploads[index]})
	}
	for _, fault := range s.Faults {
		writer.Write(history.Record{Fault: fault})
	}
	for _, viewer := range s.Viewers {
		for _, event := range viewer.Events {
			writer.Write(history.Record{Event: event})
		}
	}
	writer.Write(history.Record{Trailer: &s.Trailer})
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// Viewer is one scripted viewer. Events holds its join first.
type Viewer struct {
	Events []*history.Event
	// Bitrate is the rendition of later segments.
	Bitrate int64
	id      uint64
	edge    int
}

// Join adds a viewer whose reference is HighBitrate, with a goodput of 20 Mbit/s and a JoinFloor of 40 ms.
func (s *Script) Join(now time.Duration) *Viewer {
	viewer := &Viewer{Bitrate: HighBitrate, id: uint64(len(s.Viewers)), edge: history.NoEdge}
	s.Viewers = append(s.Viewers, viewer)
	viewer.Add(history.KindJoin, now).Profile = history.Profile{JoinFloor: 40 * time.Millisecond, Goodput: 20e6}
	return viewer
}

// Start adds a viewer that joins edge and plays the segments from 1 to last.
func (s *Script) Start(edge int, last uint64) *Viewer {
	viewer := s.Join(DeliveryDelay - 200*time.Millisecond)
	viewer.Attach(DeliveryDelay-100*time.Millisecond, edge)
	viewer.Play(1, last)
	return viewer
}

// Add appends an event, which the caller may complete.
func (v *Viewer) Add(kind history.Kind, now time.Duration) *history.Event {
	event := &history.Event{Kind: kind, Viewer: v.id, Time: now, Edge: v.edge, Reference: HighBitrate}
	v.Events = append(v.Events, event)
	return event
}

// Attach moves the viewer to edge.
func (v *Viewer) Attach(now time.Duration, edge int) *history.Event {
	v.edge = edge
	return v.Add(history.KindAttached, now)
}

// Deliver appends the published segment with the given sequence number.
func (v *Viewer) Deliver(now time.Duration, sequence uint64) *history.Event {
	event := v.Add(history.KindSegment, now)
	event.Sequence, event.PlayAt, event.Digest = sequence, now, getDigest(sequence, v.Bitrate)
	event.Bitrate, event.Length = v.Bitrate, int(float64(v.Bitrate)*SegmentDuration.Seconds()/8)
	return event
}

// DeliverQuarter appends the quarter with the given index of a published segment, to be played from playAt.
func (v *Viewer) DeliverQuarter(now time.Duration, sequence uint64, index int, playAt time.Duration) *history.Event {
	event := v.Deliver(now, sequence)
	event.Kind, event.PlayAt, event.StartOffset = history.KindPart, playAt, time.Duration(index)*SegmentDuration/4
	event.PartOffset, event.PartLength = index*event.Length/4, event.Length/4
	return event
}

// Play delivers the segments from first to last, each DeliveryDelay after its save.
func (v *Viewer) Play(first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		v.Deliver(GetSaveTime(sequence)+DeliveryDelay, sequence)
	}
}

// Skip marks the segments from first to last as skipped.
func (v *Viewer) Skip(now time.Duration, first, last uint64) *history.Event {
	event := v.Add(history.KindSkip, now)
	event.Sequence, event.LastSequence = first, last
	return event
}

// Leave ends the viewer delay after its latest event.
func (v *Viewer) Leave(delay time.Duration) {
	v.Add(history.KindLeave, v.Events[len(v.Events)-1].Time+delay)
}
