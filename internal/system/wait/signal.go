package wait

import (
	"context"
	"sync"
)

// Signal wakes the goroutines that wait for a change of some state. Its zero value is ready for concurrent use.
type Signal struct {
	mutex   sync.Mutex
	changed chan struct{}
}

// Watch returns a channel that the next Notify closes. Call it before reading the state.
func (s *Signal) Watch() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// Notify announces a change.
func (s *Signal) Notify() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// WaitUntil returns once isDone is true, or with the error of ctx. isDone runs under lock, at once and after each Notify.
func (s *Signal) WaitUntil(ctx context.Context, lock sync.Locker, isDone func() bool) error {
	for {
		changed := s.Watch()
		lock.Lock()
		isFinished := isDone()
		lock.Unlock()
		if isFinished {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
