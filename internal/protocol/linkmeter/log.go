package linkmeter

import (
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A session's first initialSymbolCount symbols can overflow a queue that the edge does not
// know yet, and lose their tail. Silence after any of them is therefore reported at once.
const initialSymbolCount = 128

// Log is the viewer's record of the symbols from one edge session. The zero value is ready for use.
type Log struct {
	arrivals wire.Arrivals
	newest   wire.Arrival
	dueTime  time.Duration
	// hasUnreported is false once the entries are reported. They stay until the next
	// symbol, so that the reports on a transfer's end replace each other if one is lost.
	hasUnreported bool
	initialCount  uint8
}

// AddSymbol records a symbol that arrived at now, including one that the viewer no longer needs.
// isTail says that the edge may have nothing to send after it, which makes the report due sooner.
func (l *Log) AddSymbol(now time.Duration, symbol *wire.Symbol, isTail bool) {
	if !l.hasUnreported {
		l.arrivals.StartTime, l.arrivals.Log, l.newest = now, l.arrivals.Log[:0], wire.Arrival{Time: now}
		l.hasUnreported, l.dueTime = true, now+ReportInterval
	}
	if isTail {
		l.dueTime = min(now+ReorderWindow+time.Millisecond, l.arrivals.StartTime+2*ReportInterval)
	} else if l.initialCount < initialSymbolCount {
		l.initialCount++
		l.dueTime = min(now+ReorderWindow+time.Millisecond, l.arrivals.StartTime+ReportInterval)
	}
	l.arrivals.ReceivedCount++
	if !l.IsFull() {
		arrival := wire.Arrival{Time: now, Tag: symbol.Tag, Position: wire.NewSymbolPosition(int(symbol.Block), int(symbol.Index))}
		l.arrivals.Log = wire.AppendArrival(l.arrivals.Log, &l.newest, arrival)
	}
}

// IsFull reports whether a report must precede the next symbol, which would otherwise only be counted.
func (l *Log) IsFull() bool {
	return len(l.arrivals.Log) > wire.MaxArrivalLogLength-wire.MaxArrivalLength
}

// GetReportTime returns when the next Feedback is due, and false if no symbol is unreported.
func (l *Log) GetReportTime() (time.Duration, bool) { return l.dueTime, l.hasUnreported }

// TakeArrivals returns the Arrivals for a Feedback. They are valid until the next AddSymbol.
func (l *Log) TakeArrivals(now time.Duration) wire.Arrivals {
	l.arrivals.ReportTime, l.hasUnreported = now, false
	if now-l.newest.Time > maxRepeatAge {
		l.arrivals.StartTime, l.arrivals.Log = now, l.arrivals.Log[:0]
	}
	return l.arrivals
}
