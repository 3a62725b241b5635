package delivery

import (
	"container/heap"
	"time"
)

// sessionQueue is a min-heap of sessions. A session is in at most one.
type sessionQueue []queueItem

// queueItem keeps the key beside the pointer, so that comparisons stay in the heap's own cache lines.
type queueItem struct {
	key     time.Duration
	session *session
}

func (q sessionQueue) Len() int           { return len(q) }
func (q sessionQueue) Less(i, j int) bool { return q[i].key < q[j].key }

func (q sessionQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].session.queueIndex, q[j].session.queueIndex = int32(i), int32(j)
}

// Push takes a *session, which converts to an interface without allocating.
func (q *sessionQueue) Push(value any) {
	s, _ := value.(*session)
	s.queue, s.queueIndex = q, int32(len(*q))
	*q = append(*q, queueItem{key: s.queueKey, session: s})
}

func (q *sessionQueue) Pop() any {
	last := len(*q) - 1
	s := (*q)[last].session
	(*q)[last], s.queue = queueItem{}, nil
	*q = (*q)[:last]
	return s
}

// put moves s into q with key, from whichever queue holds it.
func (q *sessionQueue) put(s *session, key time.Duration) {
	s.queueKey = key
	if s.queue == q {
		if item := &(*q)[s.queueIndex]; item.key != key {
			item.key = key
			heap.Fix(q, int(s.queueIndex))
		}
		return
	}
	s.leaveQueue()
	heap.Push(q, s)
}

func (s *session) leaveQueue() {
	if s.queue != nil {
		heap.Remove(s.queue, int(s.queueIndex))
	}
}

// waitList holds the sessions that wait for one kind of event. A session is in at most one.
type waitList []*session

func (l *waitList) add(s *session) {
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
