package workload

import (
	"bytes"
	"fmt"

	"github.com/bolero-sports/spillway/client"
)

// partJoiner concatenates the parts of the current segment.
type partJoiner struct {
	data []byte
}

// checkEvent returns an error unless parts are contiguous and equal their Segment, whose digest the integrity check evaluates.
func (j *partJoiner) checkEvent(received client.Event) error {
	switch event := received.(type) {
	case client.Part:
		if event.Offset != len(j.data) {
			return fmt.Errorf("part of segment %d has offset %d, expected %d", event.Sequence, event.Offset, len(j.data))
		}
		j.data = append(j.data, event.Data...)
	case client.Segment:
		if !bytes.Equal(j.data, event.Data) {
			return fmt.Errorf("the %d bytes of the parts of segment %d differ from its %d bytes", len(j.data), event.Sequence, len(event.Data))
		}
		j.data = j.data[:0]
	case client.Skip:
		j.data = j.data[:0]
	}
	return nil
}
