package delivery

import (
	"container/heap"
	"time"
)

// readyQueue is a min-heap of the sessions that are due, by priority.
type readyQueue []queueItem

// queueItem keeps the key beside the pointer, so that comparisons stay in the heap's own cache lines.
type queueItem struct {
	key     time.Duration
	session *session
}

func (q readyQueue) Len() int           { return len(q) }
func (q readyQueue) Less(i, j int) bool { return q[i].key < q[j].key }

func (q readyQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].session.readyIndex, q[j].session.readyIndex = int32(i), int32(j)
}

// Push takes a *session, which converts to an interface without allocating.
func (q *readyQueue) Push(value any) {
	s, _ := value.(*session)
	s.readyQueue, s.readyIndex = q, int32(len(*q))
	*q = append(*q, queueItem{key: s.priority, session: s})
}

func (q *readyQueue) Pop() any {
	last := len(*q) - 1
	s := (*q)[last].session
	(*q)[last], s.readyQueue = queueItem{}, nil
	*q = (*q)[:last]
	return s
}

// putSession moves s into q at its priority, from wherever it is scheduled.
func (q *readyQueue) putSession(s *session) {
	s.cancelTimer()
	if s.readyQueue == nil {
		heap.Push(q, s)
	} else if item := &(*q)[s.readyIndex]; item.key != s.priority {
		item.key = s.priority
		heap.Fix(q, int(s.readyIndex))
	}
}

// unschedule removes s from the ready queue or the timer wheel.
func (s *session) unschedule() {
	s.cancelTimer()
	if s.readyQueue != nil {
		heap.Remove(s.readyQueue, int(s.readyIndex))
	}
}

// waitList holds the sessions that wait for one kind of event. A session is in at most one.
type waitList []*session

func (l *waitList) addSession(s *session) {
	if s.waitList != l {
		s.stopWaiting()
		s.waitList, s.waitIndex = l, int32(len(*l))
		*l = append(*l, s)
	}
}

func (s *session) stopWaiting() {
	if s.waitList == nil {
		return
	}
	list := *s.waitList
	last := len(list) - 1
	list[s.waitIndex], list[last].waitIndex = list[last], s.waitIndex
	list[last] = nil
	*s.waitList, s.waitList = list[:last], nil
}
