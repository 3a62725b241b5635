package loadgen

import (
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// describeLink sets the fields of event that state what the viewer's link carries at now.
// The reference is the highest rendition within the usable share of the link, or else the lowest.
func describeLink(event *history.Event, link *netem.Link, channel *scenario.Channel, now time.Duration) {
	event.IsLinkTooSlow = report.UsableShare*link.TakeLowestGoodput(now) < float64(channel.Renditions[0])
	event.Reference = int64(channel.Renditions[0])
	for _, bitrate := range channel.Renditions {
		if float64(bitrate) <= report.UsableShare*link.GetGoodput() {
			event.Reference = int64(bitrate)
		}
	}
}

func (v *visit) buildProfile(plan *scenario.Scenario, link *netem.Link) history.Profile {
	platformKind, isPlatform := v.getPlatformKind(plan)
	return history.Profile{
		Region: int(v.region), Link: int(v.link), Channel: int(v.channel), IsReplay: v.replayOffset > 0, IsHLS: v.isHLS(plan),
		IsPlatform: isPlatform, PlatformKind: platformKind, JoinFloor: 2 * (link.GetRTT() + link.GetJitter()), Goodput: link.GetGoodput(),
	}
}
