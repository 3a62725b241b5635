package takeover

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

func TestOrphanIsReportedOnlyAtItsFinalPosition(t *testing.T) {
	type step struct {
		delay    time.Duration
		segment  tcprepair.Segment
		expected orphanAction
	}
	newAcknowledgment := func(number uint32, window uint16) tcprepair.Segment {
		return tcprepair.Segment{Flags: tcprepair.FlagACK, Acknowledgment: number, Window: window}
	}
	newAnswer := func(number uint32) tcprepair.Segment {
		return tcprepair.Segment{Flags: tcprepair.FlagACK, Acknowledgment: number, AnswersProbe: true}
	}
	for name, steps := range map[string][]step{
		"data in flight": {
			{0, newAcknowledgment(1000, 50), orphanProbe}, {0, newAcknowledgment(2000, 50), orphanIgnore}, {0, newAcknowledgment(2000, 60), orphanIgnore},
			{0, newAnswer(3000), orphanReport},
		},
		"probes of three machines": {
			{0, newAnswer(1000), orphanReport}, {0, newAnswer(1000), orphanIgnore}, {0, newAnswer(1000), orphanIgnore},
			{orphanRetryInterval, newAnswer(1000), orphanIgnore}, {verdictTimeout, newAnswer(1000), orphanReport},
		},
		"filled hole":       {{0, newAnswer(1000), orphanReport}, {0, newAnswer(9000), orphanReport}},
		"no duplicate SACK": {{0, newAcknowledgment(1000, 50), orphanProbe}, {0, newAcknowledgment(1000, 50), orphanReport}},
		"next request":      {{0, tcprepair.Segment{Flags: tcprepair.FlagACK | tcprepair.FlagPSH}, orphanReport}},
		"reset":             {{0, tcprepair.Segment{Flags: tcprepair.FlagACK | tcprepair.FlagRST, AnswersProbe: true}, orphanIgnore}},
	} {
		filter, now := newOrphanFilter(), time.Unix(1, 0)
		for index, step := range steps {
			now = now.Add(step.delay)
			if action := filter.selectAction(now, &step.segment); action != step.expected {
				t.Errorf("%s: segment %d has the action %d, expected %d", name, index, action, step.expected)
			}
		}
	}
}

func TestOrphanIsProbedAgainOnlyIfItsVerdictCanBeLost(t *testing.T) {
	filter, now, answer := newOrphanFilter(), time.Unix(1, 0), &tcprepair.Segment{Flags: tcprepair.FlagACK, AnswersProbe: true}
	expectProbes := func(description string, expected ...bool) {
		for index, isExpected := range expected {
			if isProbed := filter.needsProbe(now, answer.Client, false); isProbed != isExpected {
				t.Errorf("%s: isProbed is %t in round %d", description, isProbed, index)
			}
		}
	}
	expectProbes("before an answer", true, true)
	filter.selectAction(now, answer)
	expectProbes("during the lookup", false)
	filter.recordVerdict(now, answer, stageOpen)
	expectProbes("after the repair of a hole", true, true)
	filter.recordVerdict(now, answer, stageEnded)
	now = now.Add(orphanRetryInterval)
	expectProbes("after a reset and lost probes", true, true, true)
	filter.selectAction(now, &tcprepair.Segment{Flags: tcprepair.FlagRST})
	expectProbes("after the client's reset", false)
	if !filter.needsProbe(now, answer.Client, true) {
		t.Error("the final round omits a client that has been reset")
	}
	if filter.selectAction(now, answer) != orphanReport {
		t.Error("a client that has lost its reset is not reported again")
	}
	now = now.Add(verdictTimeout)
	expectProbes("after a lost report", true, true)
	filter.recordVerdict(now, answer, stageRestored)
	filter.recordVerdict(now, answer, stageEnded)
	if now = now.Add(verdictTimeout); filter.needsProbe(now, answer.Client, true) {
		t.Error("a restored connection is probed")
	}
}

func TestOrphanOfAnotherServerIsProbedUntilItIsClosedOrRestored(t *testing.T) {
	for _, test := range []struct {
		stage                 orphanStage
		hasAnswered, isProbed bool
	}{{stageOpen, true, true}, {stageEnded, false, true}, {stageEnded, true, false}, {stageRestored, false, false}} {
		server, prober := newOrphanFilter(), &member{}
		prober.orphans.Store(newOrphanFilter())
		answer := &tcprepair.Segment{Server: netip.MustParseAddrPort("192.0.2.1:443"), Client: netip.MustParseAddrPort("198.51.100.1:5"), AnswersProbe: true}
		agent := &Agent{membersByAddress: map[netip.Addr]*member{answer.Server.Addr(): prober}}
		server.selectAction(time.Now(), answer)
		if server.recordVerdict(time.Now(), answer, test.stage); test.hasAnswered {
			server.selectAction(time.Now(), &tcprepair.Segment{Server: answer.Server, Client: answer.Client, Flags: tcprepair.FlagRST})
		}
		agent.handleDatagram(t.Context(), datagramEndedConnections, server.takeEndedRecords(), netip.AddrPort{})
		if isProbed := prober.orphans.Load().needsProbe(time.Now(), answer.Client, false); isProbed != test.isProbed {
			t.Errorf("%+v: isProbed is %t", test, isProbed)
		}
	}
}
