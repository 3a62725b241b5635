package overload

import (
	"slices"
	"sort"
	"time"
)

const (
	// MinQueueTime is the least Priority.MaxQueueTime of a Dispatcher. Each request that overtakes lets the head of the queue advance by at least that, so a
	// stream of them starves nobody. Up to such a backlog, a request is read only at its turn.
	MinQueueTime = 2 * MaxQueueDelay
	// maxEarlyCount consecutive turns go to unranked sockets, whose input may never be a request.
	maxEarlyCount = 4
)

// turnQueue orders the sockets that have input. It has no I/O, and is not safe for concurrent use. Times are since processStartTime.
type turnQueue struct {
	// ranked is in order of rank. unranked holds those that arrived behind a backlog, which get an early turn to learn their Priority.
	ranked, unranked turnList
	earlyCount       int
}

type queuedTurn struct {
	rank  time.Duration
	watch *Watch
}

// turnList has its elements from headIndex on.
type turnList struct {
	turns     []queuedTurn
	headIndex int
}

func (l *turnList) isEmpty() bool { return l.headIndex == len(l.turns) }

func (l *turnList) getHeadRank() time.Duration { return l.turns[l.headIndex].rank }

func (l *turnList) insertTurn(turn queuedTurn) {
	index := len(l.turns)
	if !l.isEmpty() && l.turns[index-1].rank > turn.rank {
		index = l.headIndex + sort.Search(index-l.headIndex, func(offset int) bool { return l.turns[l.headIndex+offset].rank > turn.rank })
	}
	l.turns = slices.Insert(l.turns, index, turn)
}

func (l *turnList) takeHead() *Watch {
	watch := l.turns[l.headIndex].watch
	if l.headIndex++; 2*l.headIndex >= len(l.turns) {
		l.turns, l.headIndex = slices.Delete(l.turns, 0, l.headIndex), 0
	}
	return watch
}

func (q *turnQueue) isEmpty() bool { return q.ranked.isEmpty() && q.unranked.isEmpty() }

// addArrival takes a watch whose input has arrived now.
func (q *turnQueue) addArrival(watch *Watch, now time.Duration) {
	watch.turn = turnState{arrivalTime: now}
	if watch.turn.isEarly = !q.ranked.isEmpty() && now-q.ranked.getHeadRank() > MinQueueTime; watch.turn.isEarly {
		q.unranked.insertTurn(queuedTurn{now, watch})
	} else {
		q.ranked.insertTurn(queuedTurn{now, watch})
	}
}

// takeNext requires a queue that is not empty.
func (q *turnQueue) takeNext() *Watch {
	if !q.unranked.isEmpty() && (q.earlyCount < maxEarlyCount || q.ranked.isEmpty()) {
		q.earlyCount++
		return q.unranked.takeHead()
	}
	q.earlyCount = 0
	return q.ranked.takeHead()
}

// rankTurn applies priority to a result of takeNext, and reports whether another precedes it. If so, the caller passes it to addRanked.
func (q *turnQueue) rankTurn(watch *Watch, priority Priority) (isOvertaken bool) {
	turn := &watch.turn
	if turn.isRanked, turn.slack = true, priority.Slack; q.ranked.isEmpty() {
		return false
	}
	if priority.MaxQueueTime > 0 {
		priority.MaxQueueTime = max(priority.MaxQueueTime, MinQueueTime)
	}
	turn.rank = priority.computeRank(turn.arrivalTime, q.ranked.getHeadRank())
	return q.ranked.getHeadRank() < turn.rank
}

func (q *turnQueue) addRanked(watch *Watch) { q.ranked.insertTurn(queuedTurn{watch.turn.rank, watch}) }

// turnState describes a Watch from the arrival of its input until the end of its turn.
type turnState struct {
	arrivalTime, startTime time.Duration
	// isEarly is set for an element of turnQueue.unranked. rank and slack are valid with isRanked.
	isEarly, isRanked bool
	rank, slack       time.Duration
}
