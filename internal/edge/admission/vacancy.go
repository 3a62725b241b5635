package admission

import "github.com/bolero-sports/spillway/internal/protocol/wire"

// VacateSlot frees the slot and the rates of a session whose viewer seems to have left.
// The session stays open, but its transport must send it nothing before ReclaimSlot.
func (l *Ledger) VacateSlot(s *Session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !s.isReleased && !s.isVacant {
		l.accountSession(s, -1)
		l.setIndexed(s, false)
		s.isVacant = true
		l.countDeparture()
	}
}

// ReclaimSlot undoes VacateSlot, under the rules of Open for slots and floors. If they leave no room, it evicts s instead.
func (l *Ledger) ReclaimSlot(s *Session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case s.isReleased || !s.isVacant:
	case l.makeRoom(&Request{Viewer: s.Viewer, Floor: s.floor, Replay: s.IsReplay}):
		if s.isVacant = false; l.load.Granted+s.grant > floorFraction*l.load.Capacity {
			s.grant, s.rendition = s.floor, 0
		}
		l.accountSession(s, 1)
		l.setIndexed(s, true)
	default:
		l.evictSession(s, wire.RefusalFull)
	}
}

// setIndexed adds s to the sessions of its subject, or removes it. A vacant session would make its subject yield one that plays.
func (l *Ledger) setIndexed(s *Session, isIndexed bool) {
	if isIndexed {
		s.subjectEntry = l.subjects.Add(s.Subject, s)
	} else {
		l.subjects.Remove(s.subjectEntry)
	}
	if s.isPaused {
		l.setPausedIndexed(s, isIndexed)
	}
}

func (l *Ledger) setPausedIndexed(s *Session, isIndexed bool) {
	if isIndexed {
		s.pausedEntry = l.pausedSubjects.Add(s.Subject, s)
	} else {
		l.pausedSubjects.Remove(s.pausedEntry)
	}
}
