package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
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
	// minGrantedShare is the share of their demand below which viewers notice lower renditions.
	minGrantedShare = 0.85
	// unwatchedAlarmDuration ends the alarm for a channel without viewers whose publisher has marked no end.
	unwatchedAlarmDuration = time.Hour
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

// Location is a region, or an edge of it. It is zero for the whole deployment.
type Location struct {
	Region string `json:"region,omitempty"`
	Edge   string `json:"edge,omitempty"`
}

// Alarm is a condition that needs the operator's attention.
type Alarm struct {
	// Name is the same for as long as the condition lasts, whatever its severity.
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Text     string   `json:"text"`
	// Location is the first one that Text names.
	Location
	// Channels lists the channels that are off air.
	Channels []string `json:"-"`
	// Cause, if not empty, is the diagnosis with which Text ends.
	Cause string `json:"-"`
	// magnitude is the figure in Text that orders the alarms of one Name and Severity.
	magnitude Figure
	// longestWait, if not 0, is the figure in milliseconds with which Text ends, after finding.
	longestWait Figure
	finding     string
}

// IsAboutViewers reports whether a follows from the viewers' figures.
func (a Alarm) IsAboutViewers() bool { return a.finding != "" }

// MergeLongestWait returns a with the wait of other if that is longer. Waits peak later than the number of waiting viewers.
func (a Alarm) MergeLongestWait(other Alarm) Alarm {
	if other.longestWait > a.longestWait {
		a.longestWait, a.Text = other.longestWait, a.finding+" "+describeWait(other.longestWait)
	}
	return a
}

// IsWorseThan orders the alarms of one Name.
func (a Alarm) IsWorseThan(other Alarm) bool {
	return cmp.Or(cmp.Compare(a.Severity, other.Severity), cmp.Compare(a.magnitude, other.magnitude)) > 0
}

// Verdict answers whether the channels are on air and the viewers are all right.
type Verdict struct {
	Severity Severity `json:"severity"`
	Headline string   `json:"headline"`
	// Alarms has the most severe first.
	Alarms []Alarm `json:"alarms"`
}

// AddAlarm adds alarm with the formatted text, and raises the severity of v to at least that of alarm.
func (v *Verdict) AddAlarm(alarm Alarm, format string, arguments ...any) {
	alarm.Text = strings.TrimSpace(fmt.Sprintf(format, arguments...))
	v.Alarms = append(v.Alarms, alarm)
	slices.SortStableFunc(v.Alarms, func(a, b Alarm) int { return cmp.Compare(b.Severity, a.Severity) })
	v.Severity = v.Alarms[0].Severity
}

// Assess returns the verdict on o.
func (o *Overview) Assess() Verdict {
	verdict := Verdict{Alarms: []Alarm{}}
	stream, audience := o.assessChannels(&verdict), o.assessViewers(&verdict)
	isComplete := o.assessCompleteness(&verdict)
	o.assessNodes(&verdict)
	o.assessServiceAddresses(&verdict)
	o.assessLostSegments(&verdict)
	o.assessMissedMedia(&verdict)
	o.assessRevocations(&verdict)
	o.assessTicketKeys(&verdict)
	o.assessTokenKeys(&verdict)
	hasFinding := audience != ""
	if !hasFinding {
		audience = o.describeAudience(verdict.Severity, isComplete)
		if isComplete {
			audience += o.describeUnresumedViewers(0)
		} else {
			audience += o.describeUnresumedViewers(o.MissingViewerCount)
		}
	}
	if !isComplete && !o.IsUnknown() {
		audience += " The figures are incomplete."
		if !hasFinding && o.MissingViewerCount > 0 {
			audience += fmt.Sprintf(" Missing edges had %s that no other edge reports.", FormatViewers(o.MissingViewerCount))
		}
	}
	verdict.Headline = stream + " " + audience
	return verdict
}

// assessChannels returns the first sentence of the headline.
func (o *Overview) assessChannels(verdict *Verdict) string {
	if !slices.ContainsFunc(o.Regions, func(region Region) bool { return region.HasSteering }) {
		return "The state of the channels is unknown."
	}
	var onAir, offAir, watchedOffAir []string
	for _, channel := range o.Channels {
		audience := o.SumChannel(channel.Name)
		switch state := ClassifyChannel(channel); {
		case state == ChannelOnAir:
			onAir = append(onAir, channel.Name)
		case state == ChannelOffAir && audience.ViewerCount+int(audience.RefusalCount) > 0:
			offAir, watchedOffAir = append(offAir, channel.Name), append(watchedOffAir, channel.Name)
		case state == ChannelOffAir && channel.NewestAge < unwatchedAlarmDuration:
			offAir = append(offAir, channel.Name)
		}
	}
	o.assessRegionalChannels(verdict, onAir)
	switch alarm := (Alarm{Name: "off air", Severity: SeverityWarning, Channels: offAir, Cause: o.diagnoseSource(), magnitude: Figure(len(offAir))}); {
	case len(watchedOffAir) > 0:
		alarm.Severity = SeverityCritical
		verdict.AddAlarm(alarm, "No new segment of %s arrives, so viewers are frozen once their buffers are empty. %s", FormatNames(offAir), alarm.Cause)
	case len(offAir) > 0:
		verdict.AddAlarm(alarm, "No new segment of %s arrives. %s", FormatNames(offAir), alarm.Cause)
	case len(onAir) > 0:
		return formatChannelSubject(onAir) + " on air."
	default:
		verdict.AddAlarm(alarm, "No channel receives segments. %s", alarm.Cause)
		return "Nothing is on air."
	}
	return formatChannelSubject(offAir) + " off air."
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
		verdict.AddAlarm(newRegionsAlarm("region off air", names), "New segments do not reach %s. Check the shields there.", FormatNames(names))
	}
}

func newRegionsAlarm(name string, regions []string) Alarm {
	return Alarm{Name: name, Severity: SeverityCritical, Location: Location{Region: regions[0]}, magnitude: Figure(len(regions))}
}

// diagnoseSource names the first stage, from the origin to the shields, that could explain missing segments.
func (o *Overview) diagnoseSource() string {
	switch uploadRefusal := o.describeUploadRefusal(); {
	case !o.hasQuorum():
		return "The origin has no quorum."
	case uploadRefusal != "":
		return uploadRefusal
	case !slices.ContainsFunc(o.Nodes, func(node Node) bool { return node.Shield != nil }):
		return "No shield responds."
	case !slices.ContainsFunc(o.Nodes, func(node Node) bool { return node.Shield != nil && !node.Shield.IsStale }):
		return "No shield reaches the origin."
	default:
		return "Check the publisher and its encoder."
	}
}

// describeUploadRefusal quotes a replica that refuses uploads, unless two others accept them.
func (o *Overview) describeUploadRefusal() (text string) {
	var acceptingCount int
	for _, node := range o.Nodes {
		switch {
		case node.Origin == nil:
		case node.Origin.UploadError == "":
			acceptingCount++
		case text == "":
			text = fmt.Sprintf("The origin cannot save segments. %s refuses uploads: %s.", node.Name, node.Origin.UploadError)
		}
	}
	if acceptingCount > 1 {
		return ""
	}
	return text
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

// assessCompleteness reports whether the totals cover every edge.
func (o *Overview) assessCompleteness(verdict *Verdict) bool {
	var withoutSteering []string
	for index := range o.Regions {
		if o.Regions[index].servesViewers && !o.Regions[index].HasSteering {
			withoutSteering = append(withoutSteering, o.Regions[index].Name)
		}
	}
	if len(withoutSteering) > 0 {
		verdict.AddAlarm(newRegionsAlarm("no steering", withoutSteering), "No steering node responds in %s. The totals omit the viewers there, and new viewers need another region.",
			FormatNames(withoutSteering))
	}
	unlisted := o.listUnlistedRegions()
	if len(unlisted) > 0 {
		verdict.AddAlarm(Alarm{Name: "unlisted region", Severity: SeverityWarning}, "The totals are incomplete: this machine's configuration file lacks the region %s.", FormatNames(unlisted))
	}
	return o.MissingEdgeCount+len(withoutSteering)+len(unlisted) == 0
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
		verdict.AddAlarm(Alarm{Name: "no quorum", Severity: SeverityCritical}, "The origin has no quorum, so it saves no segments. %s", o.findOriginRemedy())
	}
	var descriptions []string
	alarm := Alarm{Name: NodesAlarmName, Severity: SeverityWarning}
	for _, node := range o.ListNodeStates() {
		if !node.IsReady {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", FormatNodes([]string{node.Name}, node.Region), node.State))
			alarm.Location = cmp.Or(alarm.Location, node.GetLocation())
		}
	}
	if o.IsUnknown() {
		alarm.Severity = SeverityCritical
	}
	if len(descriptions) > 0 {
		verdict.AddAlarm(alarm, "Not in service: %s.", FormatNames(descriptions))
	}
}

// assessLostSegments only warns, because live viewers are not affected.
func (o *Overview) assessLostSegments(verdict *Verdict) {
	if slices.ContainsFunc(o.Nodes, func(node Node) bool {
		return node.Origin != nil && (node.Origin.LostFileCount > 0 || node.Origin.LostEntryCount > 0)
	}) {
		verdict.AddAlarm(Alarm{Name: "lost segments", Severity: SeverityWarning}, "The origin has lost saved segments, which cannot be replayed.")
	}
}

// findOriginRemedy quotes a replica that waits for an operator.
func (o *Overview) findOriginRemedy() string {
	for _, node := range o.Nodes {
		if status := node.Origin; status != nil && !node.IsReady && (len(status.WaitingFor) == 1 || status.Suspended != "" || status.HasLogConflict) {
			return fmt.Sprintf("%s reports: %s.", node.Name, node.NotReadyReason)
		}
	}
	return "Start the absent replicas."
}
