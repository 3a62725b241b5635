package pull

import (
	"encoding/binary"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/remux"
)

// content identifies the bytes of a segment. The zero value is unknown.
type content struct {
	Digest uint64 `json:"digest,omitempty"`
	// Timestamp is that of the first sample. WebVTT and AES-128 have none.
	Container media.Container `json:"container,omitempty"`
	Timestamp remux.Timestamp `json:"timestamp,omitzero"`
}

func computeDigest(body []byte) uint64 {
	digest := media.ComputeDigest(body)
	return binary.BigEndian.Uint64(digest[:])
}

func identifyContent(listed *segment, initSection, body []byte) content {
	found := content{Digest: computeDigest(body), Container: media.ContainerFMP4}
	switch {
	case remux.IsWebVTT(body):
		found.Container = media.ContainerWebVTT
	case listed.isOpaque():
		return content{Digest: found.Digest}
	case body[0] == remux.SyncByte:
		found.Container = media.ContainerMPEGTS
	case remux.IsPackedAudio(body):
		found.Container = media.ContainerPackedAudio
	case initSection == nil:
		initSection, body = remux.CutInitSection(body)
	}
	found.Timestamp = remux.ReadFirstTimestamp(found.Container, initSection, body)
	return found
}

func (c content) isTimed() bool { return c.Timestamp.TimeScale > 0 }

// measureOffset returns by how much c begins after earlier, if both have timestamps.
func (c content) measureOffset(earlier content) (offset time.Duration, isKnown bool) {
	if !c.isTimed() || !earlier.isTimed() {
		return 0, false
	}
	start := earlier.Timestamp.GetTime(earlier.Container, 0)
	return c.Timestamp.GetTime(c.Container, start) - start, true
}
