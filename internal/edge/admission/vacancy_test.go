package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func TestVacatedAndReclaimedSlotsNeverExceedTheLimits(t *testing.T) {
	const capacity, maxViewers = 10e6, 10
	ledger, random := NewLedger(capacity, maxViewers), rand.New(rand.NewPCG(1, 0))
	var sessions []*Session
	isVacated, floors, returnCounts := map[*Session]bool{}, map[*Session]float64{}, map[wire.RefusalReason]int{}
	for step := range 20_000 {
		floor := float64(1+random.IntN(16)) * 1e5
		if opened := ledger.Open(Request{Viewer: Viewer{Subject: fmt.Sprint(random.IntN(3))}, Floor: floor}); opened != nil {
			sessions, floors[opened] = append(sessions, opened), floor
		}
		for range 3 {
			switch s := sessions[random.IntN(len(sessions))]; {
			case random.IntN(200) == 0:
				ledger.Evict(random.Float64(), wire.RefusalUnavailable)
			case isVacated[s]:
				ledger.ReclaimSlot(s)
				returnCounts[s.GetEviction()]++
				delete(isVacated, s)
			default:
				ledger.VacateSlot(s)
				ledger.SetPaused(s, random.IntN(2) == 0)
				isVacated[s] = true
			}
		}
		sessions = slices.DeleteFunc(sessions, func(s *Session) bool { return s.GetEviction() != 0 })
		viewerCount, floorSum := 0, 0.0
		for _, s := range sessions {
			if !isVacated[s] {
				viewerCount, floorSum = viewerCount+1, floorSum+floors[s]
			}
		}
		if load := ledger.GetLoad(); load.ViewerCount != viewerCount || load.Floor != floorSum || viewerCount > maxViewers || floorSum > load.FloorCapacity {
			t.Fatalf("step %d: %d viewers with floors of %v have the load %+v", step, viewerCount, floorSum, load)
		}
	}
	if returnCounts[0] == 0 || returnCounts[wire.RefusalFull] == 0 {
		t.Errorf("the returns ended with %v, expected admissions and refusals", returnCounts)
	}
}

func openSubjectSessions(ledger *Ledger, subject string, count int) (sessions []*Session) {
	for range count {
		sessions = append(sessions, ledger.Open(Request{Viewer: Viewer{Subject: subject}, Floor: 1}))
	}
	return sessions
}

func TestVacatedSessionsDoNotMakeTheirSubjectYield(t *testing.T) {
	ledger := NewLedger(1e6, 2)
	for range 2 * protectedSessionCount {
		ledger.VacateSlot(openSubjectSessions(ledger, "zapper", 1)[0])
	}
	playing := openSubjectSessions(ledger, "zapper", 1)[0]
	if others := openSubjectSessions(ledger, "other", 2); others[1] != nil || playing.GetEviction() != 0 {
		t.Errorf("the only session of a subject that plays has the eviction %v", playing.GetEviction())
	}
}

func TestReclaimedSlotFollowsTheRulesOfAdmission(t *testing.T) {
	const maxViewers = 20
	for name, test := range map[string]struct {
		isReplay         bool
		otherCount       int
		expectedEviction wire.RefusalReason
	}{
		"live takes the last slot":                  {false, maxViewers - 1, 0},
		"live displaces a subject with every slot":  {false, maxViewers, 0},
		"replay takes a slot that is open to it":    {true, loadreport.ReplayFraction*maxViewers - 1, 0},
		"replay leaves the last slots to live ones": {true, loadreport.ReplayFraction * maxViewers, wire.RefusalFull},
	} {
		ledger := NewLedger(1e6, maxViewers)
		returning := openSubjectSessions(ledger, "returning", 1)[0]
		ledger.SetReplay(returning, test.isReplay)
		ledger.VacateSlot(returning)
		openSubjectSessions(ledger, "other", test.otherCount)
		if ledger.ReclaimSlot(returning); returning.GetEviction() != test.expectedEviction || ledger.GetLoad().ViewerCount > maxViewers {
			t.Errorf("%s: got the eviction %v and %d viewers", name, returning.GetEviction(), ledger.GetLoad().ViewerCount)
		}
	}
}
