package overview

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

// packaging/prometheus/alerts.yaml has the same thresholds.
const (
	// A few viewers of a large audience are always frozen by their own links.
	frozenFractionThreshold = 0.05
	minFrozenCount          = 3
	stallRatioThreshold     = 0.01
	startTimeThreshold      = 5 * time.Second
	// minStartCount keeps one viewer's start from being the 99th percentile.
	minStartCount = 20
)

// NodesAlarmName names the alarm that lists the nodes which are not in service.
const NodesAlarmName = "nodes"

// Severity orders alarms.
type Severity int

// SeverityCritical means that viewers cannot watch.
const (
	SeverityGood Severity = iota
	SeverityWarning
	SeverityCritical
)

// MarshalText implements encoding.TextMarshaler.
func (s Severity) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s Severity) String() string { return [...]string{"good", "warning", "critical"}[s] }

// Alarm is a condition that needs the operator's attention.
type Alarm struct {
	// Name is the same for as long as the condition lasts.
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Text     string   `json:"text"`
}

// Verdict answers whether the channels are on air and the viewers are all right.
type Verdict struct {
	Severity Severity `json:"severity"`
	Headline string   `json:"headline"`
	// Alarms has the most severe first.
	Alarms []Alarm `json:"alarms"`
}

// AddAlarm adds an alarm, and raises the severity of v to at least severity.
func (v *Verdict) AddAlarm(name string, severity Severity, format string, arguments ...any) {
	v.Alarms = append(v.Alarms, Alarm{Name: name, Severity: severity, Text: fmt.Sprintf(format, arguments...)})
	slices.SortStableFunc(v.Alarms, func(a, b Alarm) int { return cmp.Compare(b.Severity, a.Severity) })
	v.Severity = v.Alarms[0].Severity
}

// Assess returns the verdict on o.
func (o *Overview) Assess() Verdict {
	verdict := Verdict{Alarms: []Alarm{}}
	stream, audience := o.assessChannels(&verdict), o.assessViewers(&verdict)
	if !o.assessCompleteness(&verdict) && !o.IsUnknown() {
		audience += " The figures are incomplete."
	}
	o.assessNodes(&verdict)
	verdict.Headline = stream + " " + audience
	return verdict
}

// assessChannels returns the first sentence of the headline.
func (o *Overview) assessChannels(verdict *Verdict) string {
	if !slices.ContainsFunc(o.Regions, func(region Region) bool { return region.HasSteering }) {
		return "The state of the channels is unknown."
	}
	var onAir, offAir []string
	for _, channel := range o.Channels {
		audience := o.SumChannel(channel.Name)
		switch state := ClassifyChannel(channel); {
		case state == ChannelOnAir:
			onAir = append(onAir, channel.Name)
		case state == ChannelOffAir && audience.ViewerCount+int(audience.RefusalCount) > 0:
			offAir = append(offAir, channel.Name)
		}
	}
	o.assessRegionalChannels(verdict, onAir)
	switch {
	case len(offAir) > 0:
		verdict.AddAlarm("off air", SeverityCritical, "No new segment of %s arrives, so viewers are frozen once their buffers are empty. %s",
			FormatNames(offAir), o.diagnoseSource())
		return formatChannelSubject(offAir) + " off air."
	case len(onAir) > 0:
		return formatChannelSubject(onAir) + " on air."
	default:
		verdict.AddAlarm("nothing on air", SeverityWarning, "No channel receives segments. %s", o.diagnoseSource())
		return "Nothing is on air."
	}
}

// assessRegionalChannels finds the regions that miss a channel which reaches others.
func (o *Overview) assessRegionalChannels(verdict *Verdict, onAir []string) {
	var names []string
	for index := range o.Regions {
		for _, channel := range o.Regions[index].Channels {
			if ClassifyChannel(channel) == ChannelOffAir && slices.Contains(onAir, channel.Name) {
				names = append(names, o.Regions[index].Name)
				break
			}
		}
	}
	if len(names) > 0 {
		verdict.AddAlarm("region off air", SeverityCritical, "New segments do not reach %s. Check the shields there.", FormatNames(names))
	}
}

// diagnoseSource names the first stage, from the origin to the shields, that could explain missing segments.
func (o *Overview) diagnoseSource() string {
	switch {
	case !o.hasQuorum():
		return "The origin has no quorum."
	case !slices.ContainsFunc(o.Nodes, func(node Node) bool { return node.Shield != nil }):
		return "No shield responds."
	case !slices.ContainsFunc(o.Nodes, func(node Node) bool { return node.Shield != nil && !node.Shield.IsStale }):
		return "No shield reaches the origin."
	default:
		return "Check the publisher and its encoder."
	}
}

func (o *Overview) hasQuorum() bool {
	var respondingCount int
	var hasQuorum bool
	for _, node := range o.Nodes {
		if node.Origin != nil {
			respondingCount, hasQuorum = respondingCount+1, hasQuorum || node.Origin.HasQuorum
		}
	}
	return hasQuorum && respondingCount > 1
}

// assessViewers returns the second sentence of the headline, which states the most severe finding.
func (o *Overview) assessViewers(verdict *Verdict) string {
	var findings []string
	addFinding := func(name string, severity Severity, finding, details string) {
		findings = append(findings, finding)
		verdict.AddAlarm(name, severity, "%s", strings.TrimSpace(finding+" "+details))
	}
	figures := ComputeFigures(&o.Summary, o.IsUnknown())
	if locations, isFrozen := o.locateFrozenViewers(); isFrozen {
		addFinding("frozen", SeverityCritical, fmt.Sprintf("%s of %s frozen.", FormatCount(o.FrozenCount), formatViewerSubject(o.ViewerCount)), locations)
	}
	if figures.Waiting >= 0.5 {
		details := fmt.Sprintf("They are told to retry %.1f times a second.", figures.Refusals)
		if figures.WaitP99.IsKnown() {
			details = fmt.Sprintf("They have waited for up to %s.", formatMilliseconds(figures.WaitP99))
		}
		addFinding("refused", SeverityCritical, fmt.Sprintf("About %s cannot get in.", FormatViewers(int(math.Round(float64(figures.Waiting))))), details)
	} else if figures.Refusals > max(figures.Joins+figures.Moves, 1) {
		addFinding("refused by edges", SeverityWarning, fmt.Sprintf("Edges refuse %.0f viewers a second.", figures.Refusals), "")
	}
	if figures.StallRatio >= stallRatioThreshold && !slices.ContainsFunc(verdict.Alarms, func(alarm Alarm) bool { return alarm.Name == "frozen" }) {
		addFinding("stalls", SeverityWarning, fmt.Sprintf("Viewers stall for %s of their time.", formatPercentage(figures.StallRatio)), "")
	}
	if o.StartTimes.GetCount() >= minStartCount && figures.StartP99 > Figure(startTimeThreshold.Milliseconds()) {
		addFinding("slow starts", SeverityWarning, fmt.Sprintf("The slowest 1%% of starts take %s or more.", formatMilliseconds(figures.StartP99)), "")
	}
	switch {
	case len(findings) > 0:
		return findings[0]
	case o.IsUnknown():
		return "The state of the viewers is unknown."
	case o.ViewerCount == 0:
		return "No viewer is connected."
	case verdict.Severity == SeverityCritical || o.WatchMilliseconds == 0:
		return formatViewerSubject(o.ViewerCount) + " connected."
	default:
		return formatViewerSubject(o.ViewerCount) + " playing smoothly."
	}
}

func hasManyFrozen(summary *qoe.Summary) bool {
	return summary.FrozenCount > 0 && summary.FrozenCount >= min(minFrozenCount, summary.ViewerCount) &&
		float64(summary.FrozenCount) >= frozenFractionThreshold*float64(summary.ViewerCount)
}

// locateFrozenViewers looks at each region, edge and group, because all of one can be a small fraction of the audience.
func (o *Overview) locateFrozenViewers() (sentence string, isFrozen bool) {
	var names []string
	for regionIndex := range o.Regions {
		region := &o.Regions[regionIndex]
		if hasManyFrozen(&region.Summary) {
			names = append(names, "region "+region.Name)
			continue
		}
		for index := range region.Edges {
			if edge := &region.Edges[index]; edge.FrozenCount >= minFrozenCount && 2*edge.FrozenCount >= edge.ViewerCount {
				names = append(names, edge.Status.Name)
			}
		}
	}
	for index := range o.Groups {
		if group := &o.Groups[index]; group.FrozenCount >= minFrozenCount && hasManyFrozen(&group.Summary) {
			names = append(names, fmt.Sprintf("%s players of %s", group.Player, formatChannel(group.Channel)))
		}
	}
	if len(names) == 0 {
		return "", hasManyFrozen(&o.Summary)
	}
	return "This affects " + FormatNames(names) + ".", true
}

// assessCompleteness reports whether the totals cover every edge.
func (o *Overview) assessCompleteness(verdict *Verdict) bool {
	var missing, withoutSteering []string
	for regionIndex := range o.Regions {
		region := &o.Regions[regionIndex]
		if !region.HasSteering {
			withoutSteering = append(withoutSteering, region.Name)
			continue
		}
		for index := range region.Edges {
			if region.Edges[index].MissingEdgeCount > 0 {
				missing = append(missing, region.Edges[index].Status.Name)
			}
		}
	}
	if len(withoutSteering) > 0 {
		verdict.AddAlarm("no steering", SeverityCritical, "No steering node responds in %s. The totals omit the viewers there, and new viewers need another region.",
			FormatNames(withoutSteering))
	}
	if len(missing) > 0 {
		severity := SeverityWarning
		if o.IsUnknown() {
			severity = SeverityCritical
		}
		verdict.AddAlarm("incomplete", severity, "The totals are incomplete: there is no current report from %s.", FormatNames(missing))
	}
	unlisted := o.listUnlistedRegions()
	if len(unlisted) > 0 {
		verdict.AddAlarm("unlisted region", SeverityWarning, "The totals are incomplete: this machine's configuration file lacks the region %s.", FormatNames(unlisted))
	}
	return len(missing)+len(withoutSteering)+len(unlisted) == 0
}

// listUnlistedRegions returns the regions that only steering knows.
func (o *Overview) listUnlistedRegions() (names []string) {
	isSeen := map[string]bool{}
	for index := range o.Regions {
		isSeen[o.Regions[index].Name] = true
	}
	for _, node := range o.Nodes {
		if node.Steering == nil {
			continue
		}
		for _, region := range node.Steering.Regions {
			if !isSeen[region.Name] {
				isSeen[region.Name], names = true, append(names, region.Name)
			}
		}
	}
	return names
}

func (o *Overview) assessNodes(verdict *Verdict) {
	if !o.hasQuorum() {
		verdict.AddAlarm("no quorum", SeverityCritical, "The origin has no quorum, so it saves no segments.")
	}
	var names []string
	for _, node := range o.ListNodeStates() {
		if !node.IsReady && (node.Role != pki.RoleEdge || node.Edge.MissingEdgeCount == 0) {
			names = append(names, fmt.Sprintf("%s (%s)", node.Name, node.State))
		}
	}
	if len(names) > 0 {
		verdict.AddAlarm(NodesAlarmName, SeverityWarning, "Not in service: %s.", FormatNames(names))
	}
}
