package scenario

import "github.com/bolero-sports/spillway/internal/media/synthetic"

// BuildPlan returns what the publisher sends, with one schedule per channel.
// The plan's live start is the start of the warm-up.
func (s *Scenario) BuildPlan() *synthetic.Plan {
	var plan synthetic.Plan
	for _, channel := range s.Channels {
		stream := synthetic.Stream{
			Seed:            s.Seed,
			Channel:         channel.Name,
			SegmentDuration: channel.SegmentDuration,
			MinSizeFactor:   channel.SegmentSizeFactor.Min,
			MaxSizeFactor:   channel.SegmentSizeFactor.Max,
		}
		for _, bitrate := range channel.Renditions {
			stream.Bitrates = append(stream.Bitrates, int64(bitrate))
		}
		for _, track := range channel.AudioTracks {
			stream.AudioTracks = append(stream.AudioTracks, synthetic.AudioTrack{Language: track.Language, Bitrate: int64(track.Bitrate)})
		}
		plan.Schedules = append(plan.Schedules, synthetic.Schedule{Stream: stream, History: channel.History, Phase: channel.Phase})
	}
	return &plan
}
