package webtransport

import (
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/apernet/quic-go"
	"golang.org/x/time/rate"
)

const (
	// These two are the library's: the length of a connection ID, and the most that it issues to a new connection.
	connectionIDLength, initialIDCount = 4, 6
	// maxReplacementRate, per second, is far above what browsers need for their changes of network.
	maxReplacementRate = 100
	// Beyond that rate, a connection ends after meanExcessCount replacements on average.
	meanExcessCount = 128
)

var errTooManyConnectionIDs = errors.New("connection IDs are retired too often")

// connectionIDGenerator bounds the retired connection IDs, of which the library keeps any number. Each is replaced, and an
// error here closes the connection that asked. The library does not say which that is, so the error strikes at random.
type connectionIDGenerator struct {
	// reservedCount IDs belong to connections that have just been accepted.
	reservedCount atomic.Int64
	replacements  *rate.Limiter
}

func newConnectionIDGenerator() *connectionIDGenerator {
	return &connectionIDGenerator{replacements: rate.NewLimiter(maxReplacementRate, maxReplacementRate)}
}

// reserveIDs exempts the next count IDs. One goroutine calls it.
func (g *connectionIDGenerator) reserveIDs(count int64) {
	g.reservedCount.Store(min(max(g.reservedCount.Load(), 0)+count, maxHandshakeBurst*initialIDCount))
}

func (*connectionIDGenerator) ConnectionIDLen() int { return connectionIDLength }

func (g *connectionIDGenerator) GenerateConnectionID() (quic.ConnectionID, error) {
	if g.reservedCount.Add(-1) < 0 && !g.replacements.Allow() && rand.N(meanExcessCount) == 0 {
		return quic.ConnectionID{}, errTooManyConnectionIDs
	}
	var id [connectionIDLength]byte
	_, err := cryptorand.Read(id[:])
	return quic.ConnectionIDFromBytes(id[:]), err
}
