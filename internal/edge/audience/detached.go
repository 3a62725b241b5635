package audience

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const (
	// detachedPeriod is about the longest interval between a stock player's retries.
	detachedPeriod   = qoe.Window / 2
	maxDetachedCount = 1 << 16
)

// detachedPlayers holds the players that were counted in the period with one number.
type detachedPlayers struct {
	mutex        sync.Mutex
	periodNumber int64
	sessions     map[wire.SessionID]bool
}

// CountDetachedPlayer counts a refused stock player that has lost its edge, once per period however often it retries.
func (c *Collector) CountDetachedPlayer(now time.Duration, ticket *auth.Ticket) {
	players := &c.detached
	players.mutex.Lock()
	defer players.mutex.Unlock()
	if number := int64(now/detachedPeriod) + 1; number > players.periodNumber {
		players.periodNumber, players.sessions = number, map[wire.SessionID]bool{}
	}
	if !players.sessions[ticket.Session] && len(players.sessions) < maxDetachedCount {
		players.sessions[ticket.Session] = true
		change := qoe.Summary{Totals: qoe.Totals{DetachedMilliseconds: detachedPeriod.Milliseconds()}}
		c.Add(now, qoe.Key{Channel: ticket.Channel, Player: wire.PlayerHLS.String()}, &change)
	}
}
