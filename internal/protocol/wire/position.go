package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Position is where a viewer is on the timeline.
type Position struct {
	// NextSequence is the oldest segment that the viewer still needs, or 0 before it knows one.
	NextSequence uint64
	// Deadline is the time until the playhead reaches the beginning of NextSequence. It can be negative.
	Deadline time.Duration
	// Rendition is that of which the viewer holds symbols of NextSequence. If IsPlaying,
	// it has played some of them, and can use no other rendition of that segment.
	Rendition uint8
	IsPlaying bool
}

func (p *Position) appendFields(buffer []byte) []byte {
	buffer = AppendDuration(binary.AppendUvarint(buffer, p.NextSequence), p.Deadline)
	return append(buffer, p.Rendition, packFlags(p.IsPlaying))
}

func (p *Position) readFields(reader *Reader) {
	p.NextSequence, p.Deadline = reader.ReadUvarint(math.MaxInt64), reader.ReadDuration()
	p.Rendition = uint8(reader.ReadUvarint(media.MaxRenditionCount - 1))
	reader.readFlags(&p.IsPlaying)
}

// Link is what is known of a viewer's path. A zero field is unknown.
type Link struct {
	// Rate is in bit/s, and is sent in whole kbit/s.
	Rate int64
	// Loss is in thousandths.
	Loss      uint8
	RoundTrip time.Duration
}

func (l *Link) appendFields(buffer []byte) []byte {
	return AppendDuration(append(binary.AppendUvarint(buffer, uint64(l.Rate/1000)), l.Loss), l.RoundTrip)
}

func (l *Link) readFields(reader *Reader) {
	l.Rate, l.Loss, l.RoundTrip = 1000*int64(reader.ReadUvarint(math.MaxUint32)), reader.ReadUint8(), reader.ReadDuration()
}
