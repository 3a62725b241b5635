package publisher

import (
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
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

// newRecord validates the submission and describes its segments.
func (s *Submission) newRecord(publisherID uint64) (*record, error) {
	if len(s.Segments) != len(s.Renditions) {
		return nil, fmt.Errorf("submission must have one segment per rendition, got %d and %d", len(s.Segments), len(s.Renditions))
	}
	entry := upload.Entry{
		Channel: s.Channel, Sequence: 1, PublisherID: publisherID, Duration: s.Duration, TargetDuration: s.TargetDuration,
		Container: s.Container, Discontinuity: s.Discontinuity, Renditions: slices.Clone(s.Renditions),
	}
	for index, segment := range s.Segments {
		rendition := &entry.Renditions[index]
		rendition.Late = false
		if len(segment) == 0 {
			markGap(rendition)
		} else {
			rendition.Length, rendition.Digest = len(segment), media.ComputeDigest(segment)
		}
	}
	if err := entry.Validate(); err != nil {
		return nil, fmt.Errorf("invalid submission: %w", err)
	}
	return &record{Version: spoolVersion, Entry: entry}, nil
}

func markGap(rendition *media.Rendition) {
	rendition.Length, rendition.Digest, rendition.InitLength = 0, media.Digest{}, 0
}
