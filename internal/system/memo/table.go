// Package memo remembers the results of pure functions for concurrent callers, without a lock.
package memo

import (
	"hash/maphash"
	"sync/atomic"
)

// Table is a cache of fixed size in which a key has two possible slots. Any SetValue can therefore evict another key.
// It is safe for concurrent use.
type Table[Key comparable, Value any] struct {
	seed    maphash.Seed
	buckets [][2]atomic.Pointer[element[Key, Value]]
}

type element[Key comparable, Value any] struct {
	key   Key
	value Value
}

// NewTable returns an empty Table for up to capacity elements. capacity must be at least 2.
func NewTable[Key comparable, Value any](capacity int) Table[Key, Value] {
	return Table[Key, Value]{maphash.MakeSeed(), make([][2]atomic.Pointer[element[Key, Value]], capacity/2)}
}

func (t Table[Key, Value]) getBucket(key Key) *[2]atomic.Pointer[element[Key, Value]] {
	return &t.buckets[maphash.Comparable(t.seed, key)%uint64(len(t.buckets))]
}

// GetValue returns nil if the table lacks key. The caller must not modify the value.
func (t Table[Key, Value]) GetValue(key Key) *Value {
	bucket := t.getBucket(key)
	for index := range bucket {
		if stored := bucket[index].Load(); stored != nil && stored.key == key {
			return &stored.value
		}
	}
	return nil
}

// SetValue evicts the older element of the bucket of key, and returns the stored value.
func (t Table[Key, Value]) SetValue(key Key, value Value) *Value {
	bucket, added := t.getBucket(key), &element[Key, Value]{key, value}
	bucket[1].Store(bucket[0].Swap(added))
	return &added.value
}
