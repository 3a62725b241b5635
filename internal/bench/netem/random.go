// Package netem models a viewer's access link and an edge's egress queue.
//
// The models have no I/O, clocks or goroutines: a caller passes the time at
// which a packet is sent and receives the time at which it arrives. Times are
// offsets on any monotonic clock, and may be negative. Sizes are whole IP
// packets in bytes, and rates are in bit/s.
package netem

import (
	"math"
	"math/rand/v2"
	"time"
)

// IPv4HeaderLength is the size of the IPv4 and UDP headers of one datagram.
const IPv4HeaderLength = 20 + 8

// MaxPacketLength is the largest IP packet that a link carries.
const MaxPacketLength = 1500

// never is later than every time of a run.
const never = time.Duration(math.MaxInt64)

// Random is a seeded generator. Unlike rand.Rand it is a 16-byte value, so a
// million links hold one each without an allocation or an indirect call.
type Random struct{ source rand.PCG }

// NewRandom returns the generator for one stream of a seed.
func NewRandom(seed, stream uint64) Random {
	// The second draw decorrelates generators whose seeds or streams are adjacent.
	mixer := rand.NewPCG(seed, stream)
	mixer.Uint64()
	return Random{source: *rand.NewPCG(mixer.Uint64(), mixer.Uint64())}
}

// Uint64 implements rand.Source.
func (r *Random) Uint64() uint64 { return r.source.Uint64() }

// DrawFraction returns a uniform value in [0, 1).
func (r *Random) DrawFraction() float64 { return float64(r.source.Uint64()>>11) * 0x1p-53 }

// DrawInterval returns an exponentially distributed interval with the given mean.
func (r *Random) DrawInterval(mean time.Duration) time.Duration {
	return time.Duration(-math.Log(1-r.DrawFraction()) * float64(mean))
}

// Range is a closed interval from which values are drawn uniformly.
type Range[T ~int64 | ~float64] struct{ Min, Max T }

// NewConstant returns the range that contains only value.
func NewConstant[T ~int64 | ~float64](value T) Range[T] { return Range[T]{value, value} }

// Draw returns a uniform value in the range.
func (r Range[T]) Draw(random *Random) T {
	return r.Min + T(random.DrawFraction()*float64(r.Max-r.Min))
}
