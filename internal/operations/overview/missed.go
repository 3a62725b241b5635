package overview

import (
	"maps"
	"slices"

	"github.com/bolero-sports/spillway/internal/media"
)

// assessMissedMedia warns until the media expires, because an operator can save it only until then.
func (o *Overview) assessMissedMedia(verdict *Verdict) {
	var names []string
	for _, node := range o.Nodes {
		if node.Origin != nil {
			names = slices.AppendSeq(names, maps.Keys(node.Origin.Missed))
		}
	}
	if slices.Sort(names); len(names) > 0 {
		names = slices.Compact(names)
		verdict.AddAlarm(Alarm{Name: "missed media", Severity: SeverityWarning, magnitude: Figure(len(names))},
			"The replay of %s lacks media that arrived too late. Play %s before it expires.", FormatNames(names), names[0]+media.MissedSuffix)
	}
}
