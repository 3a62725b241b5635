package linkmeter

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Log is the viewer's record of the symbols from one edge session. The zero value is ready for use.
type Log struct {
	arrivals wire.Arrivals
	newest   wire.Arrival
	// dueTime is that of the regular report. At tailTime, what has not arrived of the latest tail counts as lost.
	dueTime, tailTime time.Duration
	hasTail           bool
	// hasUnreported is false once the entries are reported. They stay until the next
	// symbol, so that the reports on a transfer's end replace each other if one is lost.
	hasUnreported bool
}

// AddSymbol records a symbol that arrived at now, including one that the viewer no longer needs.
// isTail says that the edge may have nothing to send after it, and can repair it only after a report on the silence that follows.
func (l *Log) AddSymbol(now time.Duration, symbol *wire.Symbol, isTail bool) {
	if !l.hasUnreported {
		l.arrivals.StartTime, l.arrivals.Log, l.newest = now, l.arrivals.Log[:0], wire.Arrival{Time: now}
		l.hasUnreported, l.dueTime = true, now+ReportInterval
	}
	if isTail {
		l.tailTime, l.hasTail = now+ReorderWindow+time.Millisecond, true
	}
	l.arrivals.ReceivedCount++
	if !l.IsFull() {
		arrival := wire.Arrival{Time: now, Tag: symbol.Tag, Position: wire.NewSymbolPosition(int(symbol.Block), int(symbol.Index))}
		l.arrivals.Log = wire.AppendArrival(l.arrivals.Log, &l.newest, arrival)
	}
}

// AddMark records that a datagram arrived with an ECN congestion mark.
func (l *Log) AddMark() { l.arrivals.MarkedCount++ }

// IsFull reports whether a report must precede the next symbol, which would otherwise only be counted.
func (l *Log) IsFull() bool {
	return len(l.arrivals.Log) > wire.MaxArrivalLogLength-wire.MaxArrivalLength
}

// GetReportTime returns when the next Feedback is due, and false if none is.
func (l *Log) GetReportTime() (time.Duration, bool) {
	if l.hasTail && l.hasUnreported {
		// The regular report waits for the tail, so that a burst's losses are reported with their cause.
		return min(l.tailTime, l.dueTime+ReportInterval), true
	}
	if l.hasTail {
		return l.tailTime, true
	}
	return l.dueTime, l.hasUnreported
}

// ForgetTail cancels the report on the latest tail, because no transfer needs repair.
func (l *Log) ForgetTail() { l.hasTail = false }

// TakeArrivals returns the Arrivals for a Feedback. They are valid until the next AddSymbol.
func (l *Log) TakeArrivals(now time.Duration) wire.Arrivals {
	l.arrivals.ReportTime, l.hasUnreported, l.hasTail = now, false, l.hasTail && now < l.tailTime
	if now-l.newest.Time > maxRepeatAge {
		l.arrivals.StartTime, l.arrivals.Log = now, l.arrivals.Log[:0]
	}
	return l.arrivals
}
