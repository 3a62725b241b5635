package admission

import "github.com/bolero-sports/spillway/internal/protocol/wire"

// VacateSlot frees the slot and the rates of a session whose viewer seems to have left.
// The session stays open, but its transport must send it nothing before ReclaimSlot.
func (l *Ledger) VacateSlot(s *Session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !s.isReleased && !s.isVacant {
		l.accountSession(s, -1)
		s.isVacant = true
		l.load.DepartureCount++
	}
}

// ReclaimSlot undoes VacateSlot. If others have filled the edge meanwhile, it evicts s instead.
func (l *Ledger) ReclaimSlot(s *Session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case s.isReleased || !s.isVacant:
	case l.hasRoom(&Request{Floor: s.floor}):
		if s.isVacant = false; l.load.Granted+s.grant > floorFraction*l.load.Capacity {
			s.grant, s.rendition = s.floor, 0
		}
		l.accountSession(s, 1)
	default:
		l.evictSession(s, wire.RefusalFull)
	}
}
