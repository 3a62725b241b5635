package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// The groups of sessions that are not a host or a transport.
const (
	groupAudio        = "alternate_audio"
	groupSubtitles    = "subtitles"
	groupOperations   = "reused_stream"
	groupSlowReader   = "slow_reader"
	groupBackend      = "placed_by_backend"
	groupPinned       = "pinned"
	groupSpeed        = "adjusted_speed"
	groupWebTransport = "browser_webtransport"
	groupBrowser      = "browser_auto"
)

// requiredHostChecks holds the checks of which a full run must have a case in each group. Three browsers may meet no death of their edge.
var requiredHostChecks = map[string][]string{
	"udp":                         {Integrity, Order, SilentStall, Failover, LiveLag},
	"https":                       {Integrity, Order, SilentStall, Failover, LiveLag},
	record.TransportHLS:           {Integrity, Order},
	string(record.HostGateway):    {Integrity, Order, SilentStall, Failover, LiveLag, Audio},
	string(record.HostMobile):     {Integrity, Order, SilentStall, Failover, LiveLag, Token, Seek, Bystander},
	groupOperations:               {Integrity, Order, SilentStall, LiveLag},
	groupSlowReader:               {Integrity, Order},
	groupBackend:                  {Integrity, Order, Failover},
	groupSubtitles:                {Integrity},
	string(record.HostSteeredHLS): {Integrity, Order, Failover, Audio},
	groupAudio:                    {Integrity, Order, SilentStall, Failover, LiveLag, Audio},
	groupSpeed:                    {Integrity, Order, SilentStall, Failover, LiveLag, Speed},
	groupWebTransport:             {Integrity, Order, SilentStall, LiveLag, Picture, Seek, Tracks},
	groupBrowser:                  {Integrity, SilentStall, LiveLag, Picture, Seek, Tracks},
}

// listHostGroups returns the names under which the cases of session are counted.
func listHostGroups(session *record.Session) []string {
	groups := []string{cmp.Or(string(session.Host), session.Transport)}
	if session.Host == record.HostBrowser {
		groups[0] += "_" + session.Transport
	}
	if session.Audio != "" {
		groups = append(groups, groupAudio)
	}
	if session.AdjustsSpeed {
		groups = append(groups, groupSpeed)
	}
	if session.IsPlacedByBackend {
		groups = append(groups, groupBackend)
	}
	if session.IsPinned {
		groups = append(groups, groupPinned)
	}
	if session.ReadsSlowly {
		groups = append(groups, groupSlowReader)
	}
	if session.ReusesStream {
		groups = append(groups, groupOperations)
	}
	if slices.ContainsFunc(session.Events, func(event record.Event) bool { return event.SubtitleDigest != "" }) {
		groups = append(groups, groupSubtitles)
	}
	return groups
}

func (r *Result) formatHostCases() string {
	var text strings.Builder
	for _, group := range slices.Sorted(maps.Keys(r.HostCaseCounts)) {
		fmt.Fprintf(&text, "\ncases of %-21s", group+":")
		for _, name := range slices.Sorted(maps.Keys(r.HostCaseCounts[group])) {
			fmt.Fprintf(&text, " %s=%d", name, r.HostCaseCounts[group][name])
		}
	}
	return text.String()
}

// ListMissingHostCases names each check that had no case for a host of which it is promised.
func (r *Result) ListMissingHostCases(withBrowsers bool) []string {
	var missing []string
	for _, group := range slices.Sorted(maps.Keys(requiredHostChecks)) {
		for _, name := range requiredHostChecks[group] {
			if r.HostCaseCounts[group][name] == 0 && (withBrowsers || group != groupBrowser && group != groupWebTransport) {
				missing = append(missing, name+" of "+group)
			}
		}
	}
	return missing
}

// checkSession evaluates the promises of the session's host, and counts its cases.
func (c *checker) checkSession(session *record.Session) {
	previousCounts := maps.Clone(c.CaseCounts)
	c.checkRevocation(session)
	c.checkSessionLimit(session)
	c.checkRewind(session)
	if session.Host != record.HostDASH {
		c.checkIntegrity(session)
		c.checkFillerMarks(session)
	}
	c.checkAudio(session)
	c.checkSubtitles(session)
	c.checkAbsence(session)
	c.checkEnd(session)
	switch {
	case session.Host == record.HostBrowser:
		c.checkBrowser(session)
	case session.Host == record.HostDASH:
		c.checkDASH(session)
		c.checkProgress(session)
	case session.ReadsSlowly:
		c.checkOrder(session)
	default:
		c.checkOrder(session)
		for _, foreground := range splitAtBackgrounds(session) {
			c.checkPlayback(foreground)
		}
	}
	for _, group := range listHostGroups(session) {
		if c.HostCaseCounts[group] == nil {
			c.HostCaseCounts[group] = map[string]int{}
		}
		c.HostCaseCounts[group][Health]++
		for name, count := range c.CaseCounts {
			if count > previousCounts[name] {
				c.HostCaseCounts[group][name] += count - previousCounts[name]
			}
		}
	}
}

func (c *checker) checkPlayback(session *record.Session) {
	c.checkProgress(session)
	if session.Transport != record.TransportHLS || session.Host == record.HostSteeredHLS || session.IsPinned {
		c.checkFailover(session)
		c.checkContinuity(session)
		c.checkBystander(session)
	}
	// An unmodified HLS player has its own playhead and notices.
	if session.Transport != record.TransportHLS {
		c.checkSilence(session)
		c.checkLiveLag(session)
		c.checkSpeed(session)
		c.checkTokens(session)
		c.checkSeeks(session)
		c.checkRebalancing(session)
	}
}

// exceedsHostLimits reports whether the manual excludes faults for this host alone: a wall clock that
// expires its short-lived token, or a fault that no takeover repairs.
func exceedsHostLimits(session *record.Session, faults []record.Fault) bool {
	return slices.ContainsFunc(faults, func(fault record.Fault) bool {
		return len(session.TokenExpiries) > 0 && fault.Kind == record.FaultClockSkew && fault.Role == record.RoleSteering || session.IsPinned && strandsPinnedPlayer(session, fault)
	})
}
