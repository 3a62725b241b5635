package pull

import (
	"cmp"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media/attribute"
	"github.com/bolero-sports/spillway/internal/protocol/hlstag"
)

// localNames gives the files of one track their paths in ingest, relative to the track's directory.
type localNames struct {
	// Generation counts the origin's restarts. Each has its own directory.
	Generation int `json:"generation,omitempty"`
	// InitRevision counts the times that an initialization section has changed under one URL without a discontinuity.
	InitRevision int `json:"init_revision,omitempty"`
}

// IsSameGeneration reports whether the segments at two local paths of one track are from the same run of the origin's encoder.
func IsSameGeneration(firstPath, secondPath string) bool {
	return path.Dir(firstPath) == path.Dir(secondPath)
}

func (n localNames) formatPath(name string) string {
	if n.Generation == 0 {
		return name
	}
	return fmt.Sprintf("run%d/%s", n.Generation, name)
}

func (n localNames) formatSegmentPath(listed *segment, number uint64) string {
	return n.formatPath(fmt.Sprint(number, listed.getExtension()))
}

func (n localNames) formatInitPath(initName string) string {
	if n.InitRevision > 0 {
		initName += fmt.Sprint("-", n.InitRevision)
	}
	return n.formatPath("init-" + initName + ".mp4")
}

// renderPlaylist returns the local playlist that ends with the segment at lastIndex, which gets lastNumber. It omits the segments that would precede the number 0.
func (n localNames) renderPlaylist(playlist *mediaPlaylist, lastIndex int, lastNumber uint64) []byte {
	firstIndex := lastIndex - int(min(uint64(lastIndex), lastNumber))
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n", lastNumber-uint64(lastIndex-firstIndex))
	for index := range playlist.segments[:lastIndex+1] {
		listed, number := &playlist.segments[index], lastNumber-uint64(lastIndex-index)
		if index == firstIndex && index > 0 && !listed.date.IsZero() {
			text = fmt.Appendf(text, "%s:%s\n", dateTag, listed.date.Format(time.RFC3339Nano))
		}
		for _, line := range listed.tags {
			if initName, isMap := strings.CutPrefix(line, mapTagPrefix); isMap {
				text = fmt.Appendf(text, "%sURI=\"%s\"\n", mapTagPrefix, n.formatInitPath(initName))
			} else if index >= firstIndex || strings.HasPrefix(line, "#EXT-X-KEY:") {
				text = append(text, line+"\n"...)
			}
		}
		if index < firstIndex {
			continue
		} else if number != listed.sequence && lastIndex-index < maxKeyedSegmentCount {
			text = appendKeysWithIV(text, listed)
		}
		text = append(text, n.formatSegmentPath(listed, number)+"\n"...)
	}
	if playlist.isEnded && lastIndex == len(playlist.segments)-1 {
		for _, line := range playlist.trailingTags {
			if !strings.HasPrefix(line, mapTagPrefix) {
				text = append(text, line+"\n"...)
			}
		}
		text = append(text, "#EXT-X-ENDLIST\n"...)
	}
	return text
}

// maxKeyedSegmentCount exceeds the number of a playlist's newest segments that ingest reads.
const maxKeyedSegmentCount = 64

// appendKeysWithIV states the IV of each key for which that is the origin's sequence number (RFC 8216, section 5.2).
func appendKeysWithIV(text []byte, listed *segment) []byte {
	for _, key := range listed.keys {
		attributes := attribute.ParseList(key)
		isIdentity := cmp.Or(attributes.GetValue("KEYFORMAT"), identityFormat) == identityFormat
		if attributes.GetValue("IV") == "" && (hlstag.EncryptsWholeFile(key) || isIdentity && listed.initName == "") {
			text = fmt.Appendf(text, "%s,IV=0x%032X\n", key, listed.sequence)
		}
	}
	return text
}
