package pull

import (
	"context"
	"encoding/binary"
	"fmt"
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

// maxCacheLength bounds a contentCache.
const maxCacheLength = 64

// contentCache has the contents of one server's segments.
type contentCache map[string]content

// readContent fetches the segment at index, once for each version of the playlist.
func (c contentCache) readContent(ctx context.Context, o *origin, playlist *mediaPlaylist, index int) (content, error) {
	listed, newest := &playlist.segments[index], playlist.getNewest()
	key := fmt.Sprint(listed.name, listed.sequence, newest.name, newest.sequence, playlist.isEnded)
	if found, isCached := c[key]; isCached {
		return found, nil
	}
	body, _, err := o.fetchResource(ctx, listed.resource)
	var initSection []byte
	if err == nil && listed.initName != "" {
		initSection, _, err = o.fetchResource(ctx, listed.initSection)
	}
	if err != nil {
		return content{}, err
	}
	if len(c) >= maxCacheLength {
		clear(c)
	}
	c[key] = identifyContent(listed, initSection, body)
	return c[key], nil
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
