package takeover

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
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
	expectProbe := func(description string, isExpected bool) {
		if isProbed := len(filter.selectUnresolved(now, []dataplane.Connection{{}})) > 0; isProbed != isExpected {
			t.Errorf("%s: isProbed is %t", description, isProbed)
		}
	}
	expectProbe("before an answer", true)
	filter.selectAction(now, answer)
	expectProbe("during the lookup", false)
	filter.recordVerdict(now, answer.Client, false)
	expectProbe("after a reset", true)
	if now = now.Add(orphanRetryInterval); filter.selectAction(now, answer) != orphanReport {
		t.Error("a client that has lost its reset is not reported again")
	}
	now = now.Add(verdictTimeout)
	expectProbe("after a lost report", true)
	filter.recordVerdict(now, answer.Client, true)
	expectProbe("after the restoration", false)
}
