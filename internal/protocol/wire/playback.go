package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// PlayerKind is the kind of program that plays a stream.
type PlayerKind uint8

// The values are part of the wire format.
const (
	PlayerNative  PlayerKind = iota // an application that embeds the client, or the gateway
	PlayerBrowser                   // the WebAssembly viewer
	PlayerHLS                       // a stock HLS player, which sends no PlaybackReport
	// PlayerKindCount is the number of kinds.
	PlayerKindCount = iota
)

// String returns the kind as a metric label.
func (k PlayerKind) String() string {
	return [...]string{"native", "browser", "hls", "unknown"}[min(k, PlayerKindCount)]
}

// PlaybackCounters are cumulative, and wrap.
type PlaybackCounters struct {
	// WatchMilliseconds is the time since playback started. It includes StallMilliseconds,
	// the time for which the picture was frozen or media was skipped.
	WatchMilliseconds, StallMilliseconds uint32
	StallCount, SkippedSegmentCount      uint32
	JumpCount, RefusalCount              uint32
}

// Subtract returns the increase from earlier to c.
func (c PlaybackCounters) Subtract(earlier PlaybackCounters) PlaybackCounters {
	subtrahends := earlier.listFields()
	for index, field := range c.listFields() {
		*field -= *subtrahends[index]
	}
	return c
}

func (c *PlaybackCounters) listFields() [6]*uint32 {
	return [...]*uint32{&c.WatchMilliseconds, &c.StallMilliseconds, &c.StallCount, &c.SkippedSegmentCount, &c.JumpCount, &c.RefusalCount}
}

// PlaybackReport is a viewer's account of its playback. The counters cover the current session
// and what no earlier session reported, so the next report replaces a lost one.
type PlaybackReport struct {
	// IsPresent is false in a message without a report. The other fields are then not encoded.
	IsPresent bool
	Player    PlayerKind
	// Reason says why the viewer opened this session.
	Reason JoinReason
	// StartTime runs from the viewer's first request to the start of playback, including
	// retries. It is 0 before playback starts, and if an earlier session reported it.
	StartTime time.Duration
	PlaybackCounters
	// IsFrozen is set while the playhead waits for media.
	IsFrozen bool
	// Bitrate is the nominal rate of the newest delivered segment, in bit/s.
	Bitrate int64
	// Lag is the distance from the playhead to the end of the newest saved segment; 0 in a replay.
	Lag time.Duration
}

// Append appends the fields of r to buffer. An absent report takes one byte.
func (r *PlaybackReport) Append(buffer []byte) []byte {
	buffer = append(buffer, packFlags(r.IsPresent, r.IsFrozen))
	if !r.IsPresent {
		return buffer
	}
	buffer = append(buffer, byte(r.Player), byte(r.Reason))
	for _, field := range r.listFields() {
		buffer = binary.AppendUvarint(buffer, uint64(*field))
	}
	buffer = binary.AppendUvarint(buffer, uint64(r.Bitrate))
	return AppendDuration(AppendDuration(buffer, r.StartTime), r.Lag)
}

// Read decodes the fields that Append wrote.
func (r *PlaybackReport) Read(reader *Reader) {
	*r = PlaybackReport{}
	if reader.readFlags(&r.IsPresent, &r.IsFrozen); !r.IsPresent {
		return
	}
	r.Player = PlayerKind(reader.ReadUvarint(uint64(PlayerBrowser)))
	r.Reason = JoinReason(reader.ReadUvarint(uint64(ReasonRebalance)))
	for _, field := range r.listFields() {
		*field = uint32(reader.ReadUvarint(math.MaxUint32))
	}
	r.Bitrate = int64(reader.ReadUvarint(math.MaxInt64))
	r.StartTime, r.Lag = reader.ReadDuration(), reader.ReadDuration()
}
