package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
)

const (
	// Join counts are halved when their total reaches decayJoinCount, so a key's
	// share follows its last one to two thousand joins at any join rate.
	decayJoinCount = 2048
	// minJoinCount keeps the first few joins from giving every key the whole region.
	minJoinCount = 32
	// A join that is no first attempt has repeatedJoinWeight, so that one client cannot shrink the rings of other keys.
	repeatedJoinWeight = 1.0 / 64
	// evictionJoinCount removes a key after five halvings without a join. That
	// bounds the table at about three times decayJoinCount keys.
	evictionJoinCount = 1.0 / 16
)

// ringOrder is one key's preference order over all edges of a pool.
type ringOrder struct {
	joinCount float64
	// version is the ringTable.version for which edges was sorted.
	version uint64
	edges   []*edge
	// weightSums[i] is the total ringWeight of edges[:i+1].
	weightSums []float64
}

// ringTable tracks the order and the popularity of each key.
type ringTable struct {
	orders map[uint64]*ringOrder
	// joinCount is the sum of the joins' weights, and requestCount their number.
	joinCount, requestCount float64
	version                 uint64
}

// invalidate discards the orders, after a change of membership or ringWeight.
func (t *ringTable) invalidate() { t.version++ }

// recordJoin counts a join for key, and returns the key's order and its share of recent joins.
func (t *ringTable) recordJoin(key uint64, isFirstAttempt bool, edges []*edge) (*ringOrder, float64) {
	if t.requestCount >= decayJoinCount {
		t.joinCount, t.requestCount = t.joinCount/2, t.requestCount/2
		maps.DeleteFunc(t.orders, func(_ uint64, order *ringOrder) bool {
			order.joinCount /= 2
			return order.joinCount < evictionJoinCount
		})
	}
	order := t.orders[key]
	if order == nil {
		if t.orders == nil {
			t.orders = map[uint64]*ringOrder{}
		}
		order = &ringOrder{}
		t.orders[key] = order
	}
	if order.version != t.version {
		order.sortEdges(key, edges)
		order.version = t.version
	}
	weight := repeatedJoinWeight
	if isFirstAttempt {
		weight = 1
	}
	order.joinCount += weight
	t.joinCount += weight
	t.requestCount++
	return order, order.joinCount / t.joinCount * min(t.requestCount/minJoinCount, 1)
}

// sortEdges applies weighted rendezvous hashing: an edge is first with
// probability proportional to its weight, and removing one keeps the order of the rest.
func (o *ringOrder) sortEdges(key uint64, edges []*edge) {
	scores := make([]float64, len(edges))
	for i, e := range edges {
		const mantissaBits = 53
		uniform := (float64(mixBits(key^uint64(e.candidate.ID))>>(64-mantissaBits)) + 0.5) / (1 << mantissaBits)
		scores[i] = -math.Log(uniform) / e.ringWeight
	}
	o.edges = slices.Clone(edges)
	slices.SortFunc(o.edges, func(a, b *edge) int { return cmp.Compare(scores[a.index], scores[b.index]) })
	o.weightSums = scores
	var weightSum float64
	for i, e := range o.edges {
		weightSum += e.ringWeight
		o.weightSums[i] = weightSum
	}
}

// getPrefixLength returns the length of the shortest prefix that holds fraction of the total weight.
func (o *ringOrder) getPrefixLength(fraction float64) int {
	return sort.SearchFloat64s(o.weightSums, min(fraction, 1)*o.weightSums[len(o.edges)-1]) + 1
}

// drawEdge maps uniform, in [0, 1), to one of the first length edges in proportion to weight.
func (o *ringOrder) drawEdge(length int, uniform float64) *edge {
	return o.edges[sort.SearchFloat64s(o.weightSums[:length], uniform*o.weightSums[length-1])]
}

// mixBits is the SplitMix64 finalizer. It is the same in every process, so all steering nodes agree on orders.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
