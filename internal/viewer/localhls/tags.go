package localhls

import (
	"strings"

	"github.com/bolero-sports/spillway/internal/viewer"
)

// moveUnpublishedTags gives the first listed entry the tags of those that were added and unlisted since the player's last playlist.
func (w *Window) moveUnpublishedTags() {
	first, tags := w.GetFirstListedEntry(), ""
	for _, entry := range w.entries {
		if w.publishedCount > 0 && w.publishedCount <= entry.Index && entry.Index < first.Index {
			tags, entry.Tags = tags+entry.Tags, ""
		}
	}
	if tags != "" {
		first.Tags = strings.Join(viewer.TrimSkippedTags(strings.Split(tags+first.Tags, "\n")), "\n")
	}
}
