package overview

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

const modelSlotCount = 40

type modelEdge struct {
	isDown                             bool
	viewerCount, resumeCount           int
	reportSecond                       int
	reportedCount, reportedResumeCount int
}

// audienceModel has two regions with three edges each, and viewers that no node sees while they have no edge. Each step is one second.
type audienceModel struct {
	second int
	edges  [6]modelEdge
	// retrySeconds holds the time of the first retry of each viewer that has lost its edge.
	retrySeconds []int
	changes      [2]map[int]*steering.AudienceChange
}

func newAudienceModel(viewerCounts ...int) *audienceModel {
	m := &audienceModel{changes: [2]map[int]*steering.AudienceChange{{}, {}}}
	for index := range m.edges {
		if m.edges[index].isDown = index >= len(viewerCounts); !m.edges[index].isDown {
			m.edges[index].viewerCount = viewerCounts[index]
		}
	}
	m.runSeconds(10)
	return m
}

func (m *audienceModel) killEdge(index int, getRetryDelay func() int) {
	edge := &m.edges[index]
	for range edge.viewerCount {
		m.retrySeconds = append(m.retrySeconds, m.second+getRetryDelay())
	}
	edge.isDown, edge.viewerCount = true, 0
}

func (m *audienceModel) restartEdge(index int) {
	edge := &m.edges[index]
	change := m.getChange(index, edge.reportSecond)
	change.LostCount, change.OutageDuration = change.LostCount+edge.reportedCount, m.getAge(edge.reportSecond)
	*edge = modelEdge{reportSecond: m.second}
}

// admitViewer chooses the emptiest edge, and returns false if all are full.
func (m *audienceModel) admitViewer(resumeCount int) bool {
	var best *modelEdge
	for index := range m.edges {
		if edge := &m.edges[index]; !edge.isDown && edge.viewerCount < modelSlotCount && (best == nil || edge.viewerCount < best.viewerCount) {
			best = edge
		}
	}
	if best != nil {
		best.viewerCount, best.resumeCount = best.viewerCount+1, best.resumeCount+resumeCount
	}
	return best != nil
}

func (m *audienceModel) getChange(edgeIndex, second int) *steering.AudienceChange {
	changes := m.changes[edgeIndex%2]
	if changes[second] == nil {
		changes[second] = &steering.AudienceChange{}
	}
	return changes[second]
}

func (m *audienceModel) runSeconds(count int) {
	for range count {
		m.second++
		var remaining []int
		for _, retrySecond := range m.retrySeconds {
			if retrySecond > m.second || !m.admitViewer(1) {
				remaining = append(remaining, retrySecond)
			}
		}
		m.retrySeconds = remaining
		for index := range m.edges {
			if edge := &m.edges[index]; !edge.isDown && (m.second+index/2)%2 == 0 {
				change := m.getChange(index, m.second)
				change.GainedCount += edge.viewerCount - edge.reportedCount
				change.ResumedCount += edge.resumeCount - edge.reportedResumeCount
				edge.reportSecond, edge.reportedCount, edge.reportedResumeCount = m.second, edge.viewerCount, edge.resumeCount
			}
		}
	}
}

func (m *audienceModel) getAge(second int) time.Duration {
	return time.Duration(m.second-second) * time.Second
}

func (m *audienceModel) buildOverview() *Overview {
	var regions []config.Region
	var nodes []Node
	for regionIndex, changes := range m.changes {
		status := &steering.Status{Audience: steering.AudienceStatus{ChangesDuration: m.getAge(0)}}
		for index := regionIndex; index < len(m.edges); index += 2 {
			edge := &m.edges[index]
			if edge.reportSecond == 0 {
				continue
			}
			summary := qoe.Summary{ViewerCount: edge.reportedCount, Totals: qoe.Totals{WatchMilliseconds: 1000}}
			status.Edges = append(status.Edges, placement.EdgeStatus{State: placement.EdgeActive, ReportAge: m.getAge(edge.reportSecond), Report: loadreport.Report{
				Name: fmt.Sprint("edge-", index), HasPlayback: true, ViewerCount: edge.reportedCount, MaxViewers: modelSlotCount, Playback: []qoe.Group{{Summary: summary}},
			}})
			if edge.isDown {
				status.Edges[len(status.Edges)-1].State = placement.EdgeUnreachable
			}
		}
		for second, change := range changes {
			status.Audience.Changes = append(status.Audience.Changes, *change)
			status.Audience.Changes[len(status.Audience.Changes)-1].Age = m.getAge(second)
		}
		var node Node
		node.Role, node.Region, node.Steering = pki.RoleSteering, fmt.Sprint("region-", regionIndex), status
		regions, nodes = append(regions, config.Region{Name: node.Region}), append(nodes, node)
	}
	return Build(regions, nodes)
}

// describeViewers returns the headline's part about the viewers, as if no other alarm were critical.
func describeViewers(o *Overview) string {
	verdict := Verdict{}
	if o.assessViewers(&verdict) != "" {
		return verdict.Alarms[0].Text
	}
	return o.describeAudience(SeverityGood, true) + o.describeUnresumedViewers(0)
}

func TestSecondFailureIsCountedAtAnyInterval(t *testing.T) {
	for intervalSeconds := range 30 {
		m, random := newAudienceModel(28, 28, 27, 27), rand.New(rand.NewPCG(1, 1))
		getRetryDelay := func() int { return 1 + random.IntN(3) }
		m.killEdge(0, getRetryDelay)
		m.runSeconds(intervalSeconds)
		m.killEdge(1, getRetryDelay)
		m.runSeconds(12)
		const expected = "About 30 lost their edge, and no other has room."
		if text := describeViewers(m.buildOverview()); !strings.Contains(text, "30 of 110 viewers are frozen") || !strings.HasSuffix(text, expected) {
			t.Errorf("with failures %d s apart, got %q, expected 30 frozen viewers and %q", intervalSeconds, text, expected)
		}
	}
}

// Each seed has a random schedule of kills, players that never resume, and possibly a surge.
func TestAccountBoundsTheStoppedViewers(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 2))
		viewerCounts := make([]int, 3+random.IntN(4))
		for index := range viewerCounts {
			viewerCounts[index] = 10 + random.IntN(31)
		}
		m, joinRate, stopPercentage := newAudienceModel(viewerCounts...), max(random.IntN(6)-3, 0), 30*random.IntN(2)
		killSeconds := map[int]int{}
		for index := range 1 + random.IntN(len(viewerCounts)-1) {
			killSeconds[m.second+random.IntN(30)] = index
		}
		// slackCount covers the departures that the account ignores, and the joins that an edge's last report lacks.
		slackCount, lastKillSecond, endSecond := minFrozenCount, m.second, m.second+60
		for m.second < endSecond {
			if index, isKill := killSeconds[m.second]; isKill {
				slackCount, lastKillSecond = slackCount+modelSlotCount/20+2*joinRate, m.second
				m.killEdge(index, func() int {
					if random.IntN(100) < stopPercentage {
						return endSecond
					}
					return 1 + random.IntN(5)
				})
			}
			for range joinRate {
				m.admitViewer(0)
			}
			m.runSeconds(1)
			if m.getAge(lastKillSecond) <= FailoverReportDelay || m.second == endSecond {
				continue
			}
			built, stoppedCount := m.buildOverview(), len(m.retrySeconds)
			_, frozenCount := built.EstimateAudience()
			text := describeViewers(built)
			switch {
			case frozenCount > stoppedCount, joinRate == 0 && frozenCount < stoppedCount-slackCount, built.unresumedCount < stoppedCount-slackCount,
				stoppedCount > slackCount && strings.Contains(text, "smoothly"), stoppedCount == 0 && !strings.Contains(text, "smoothly") && !built.IsUnknown():
				t.Fatalf("seed %d, second %d: %d viewers are stopped, got the bounds %d and %d, and %q", seed, m.second, stoppedCount, frozenCount, built.unresumedCount, text)
			}
		}
	}
}

func TestAlarmFollowsTheRoomAndNotATimer(t *testing.T) {
	for _, outageSeconds := range []int{20, 100, 600} {
		m := newAudienceModel(28, 28, 27, 27)
		m.killEdge(0, func() int { return 2 })
		m.killEdge(1, func() int { return 2 })
		m.runSeconds(outageSeconds)
		if text := describeViewers(m.buildOverview()); !strings.Contains(text, "30 of 110 viewers are frozen") {
			t.Errorf("after %d s without room, got %q, expected 30 frozen viewers", outageSeconds, text)
		}
		m.retrySeconds = nil // They give up.
		m.restartEdge(0)
		m.restartEdge(1)
		m.runSeconds(16)
		if text := describeViewers(m.buildOverview()); !strings.HasPrefix(text, "80 viewers are") || outageSeconds == 20 && !strings.Contains(text, "Up to 30 viewers") {
			t.Errorf("16 s after an outage of %d s, got %q, expected no frozen viewer", outageSeconds, text)
		}
	}
}

func TestUpperBoundEndsOnceThereHasBeenRoomForTwoMinutes(t *testing.T) {
	m := newAudienceModel(12, 12)
	m.killEdge(0, func() int { return 0 })
	for m.retrySeconds = nil; m.edges[1].viewerCount < 24; {
		m.admitViewer(0) // They join again.
	}
	for _, expected := range []string{"24 viewers are connected. Up to 12 viewers of failed edges may not have resumed.", "24 viewers are playing smoothly."} {
		m.runSeconds(60)
		if built := m.buildOverview(); describeViewers(built) != expected || built.HasExpiringLoss() {
			t.Errorf("at second %d, got %q and HasExpiringLoss %t, expected %q and false", m.second, describeViewers(built), built.HasExpiringLoss(), expected)
		}
	}
}
