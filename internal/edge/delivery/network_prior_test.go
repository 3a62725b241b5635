package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

func TestRepeatedSessionsOfOneSubjectLeaveTheNetworksStartRate(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1e9, 1000, 400e3)
	s.editTicket = func(ticket *auth.Ticket) { ticket.Subject = fmt.Sprint("account-", ticket.Session) }
	network := s.addViewers(10, 2*time.Second, newFixedLink(20e6, 0))[0].network
	s.runUntil(10 * time.Second)
	rateBefore := s.shared.Networks.GetPrior(network).Rate
	s.editTicket = func(ticket *auth.Ticket) { ticket.Subject = "account-1" }
	for index := range 40 {
		s.addViewer(10*time.Second+time.Duration(index)*100*time.Millisecond, newFixedLink(600e3, 0)).network = network
	}
	s.runUntil(20 * time.Second)
	if rate := s.shared.Networks.GetPrior(network).Rate; rate < rateBefore/4 {
		t.Errorf("one subject of 11 lowered its network's start rate from %v to %v bit/s", rateBefore, rate)
	}
}
