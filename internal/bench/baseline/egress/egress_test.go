package egress

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/udp"
)

func TestWorkloadHasTheLinksAndChannelOfKickoff(t *testing.T) {
	kickoff, err := scenario.Load("../../../../scenarios/kickoff.yaml", scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parseScenario(time.Minute, "capacity: 1Gbps, max_viewers: 1", "{0s: 1}", scenario.Scale{})
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(plan.Links, kickoff.Links) || !reflect.DeepEqual(plan.Channels, kickoff.Channels) {
		t.Errorf("links and channels = %+v, %+v; expected %+v, %+v", plan.Links, plan.Channels, kickoff.Links, kickoff.Channels)
	}
}

func TestOnlyTheFirstAnswerToARequestCounts(t *testing.T) {
	start := time.Now()
	flood := &attachFlood{dueTimes: map[wire.SessionID]time.Time{1: start, 2: start.Add(10 * time.Millisecond), 3: start}}
	refusal, status := wire.Header{Type: wire.TypeRefusal, Session: 1}.Append(nil), wire.Header{Type: wire.TypeStatus, Session: 2}.Append(nil)
	flood.recordAnswers(&udp.Message{
		Data: slices.Concat(refusal, refusal, status), SegmentSize: wire.HeaderSize, ReceivedAt: start.Add(30 * time.Millisecond),
	})
	if delays := flood.answers.delays.Summarize(); delays.Count != 2 || delays.Max != 30 || flood.answers.refusalCount != 1 || len(flood.dueTimes) != 1 {
		t.Errorf("delays = %+v, %d refusals, %d unanswered; expected 2 delays up to 30 ms, 1 and 1", delays, flood.answers.refusalCount, len(flood.dueTimes))
	}
}
