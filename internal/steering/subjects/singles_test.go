package subjects

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"
)

func TestSingleTableAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var actual singleTable
	expected := map[uint64]entry{}
	for now := range time.Duration(400) {
		for range random.IntN(200) * int(now/50%2) {
			key := random.Uint64() | 1
			expected[key] = entry{expiryTime: now + 1 + time.Duration(random.IntN(30))}
			actual.insertEntry(key, expected[key])
		}
		actual.removeExpired(now)
		maps.DeleteFunc(expected, func(key uint64, e entry) bool {
			if found := actual.findEntry(key); (found == nil) != (e.expiryTime <= now) || found != nil && *found != e {
				t.Fatalf("at %d, key %d has the entry %+v, expected %+v until it expires", now, key, found, e)
			}
			return e.expiryTime <= now
		})
		if actual.count != len(expected) || len(actual.slots) > max(8*len(expected), minSlotCount) {
			t.Fatalf("at %d, got %d entries in %d slots, expected %d entries", now, actual.count, len(actual.slots), len(expected))
		}
	}
}
