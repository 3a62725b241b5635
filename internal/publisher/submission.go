package publisher

import (
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

// Submission is the next segment of a channel, in all renditions.
type Submission struct {
	Channel        string
	Duration       time.Duration
	TargetDuration time.Duration
	Container      media.Container
	// Discontinuity marks a timestamp or encoding change since the previous submission.
	Discontinuity bool
	// Renditions is in ascending order of Bitrate. The publisher computes Length and Digest.
	Renditions []media.Rendition
	// Segments is parallel to Renditions; an empty element is a gap.
	Segments [][]byte
}
