package pull

import (
	"context"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
)

const (
	// maxRetryDuration is how long after its track's last segment ingest can still put a segment into its gap.
	maxRetryDuration = 10 * time.Second
	// maxRetryDistance is the number of a playlist's newest segments that ingest remembers.
	maxRetryDistance = 32
)

// skippedSegment has failed for so long that live viewers have a gap. It can still be saved for replay.
type skippedSegment struct {
	segment
	// number is the local one. It is valid with localNames, and the origin's name on server.
	number     uint64
	localNames localNames
	server     *server
}

// recordSkip takes a segment that has a successor.
func (t *track) recordSkip(listed *segment, number uint64) {
	skipped := skippedSegment{*listed, number, t.localNames, t.server}
	t.skipped = append(t.skipped[max(0, len(t.skipped)+1-maxRetryDistance):], skipped)
}

// retrySkippedSegments passes on those that playlist, which has continued the history, still lists. It returns before the next segment is due.
func (t *track) retrySkippedSegments(ctx context.Context, playlist *mediaPlaylist, pollTime time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, pollTime.Add(time.Duration(firstPollFraction*float64(playlist.targetDuration))))
	defer cancel()
	var files []translate.File
	t.skipped = slices.DeleteFunc(t.skipped, func(skipped skippedSegment) bool {
		index := playlist.findName(skipped.name, skipped.sequence)
		if index < 0 || skipped.localNames != t.localNames || t.getLast().Number-skipped.number >= maxRetryDistance || time.Since(t.ProgressTime) > max(maxRetryDuration, 2*t.targetDuration) && t.IsEnded {
			return true
		}
		// Only a later segment gives it a gap in a stream with one rendition.
		if skipped.server != t.server || skipped.initName != t.InitName || t.getLast().Digest == 0 {
			return false
		}
		body, _, err := t.origin.fetchResource(ctx, playlist.segments[index].resource)
		if err == nil {
			files = append(files, translate.File{Path: t.formatSegmentPath(&skipped.segment, skipped.number), Body: body})
		}
		return err == nil
	})
	if len(files) == 0 {
		return nil
	}
	return t.addFiles(files...)
}
