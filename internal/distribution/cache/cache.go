// Package cache is a size-bounded LRU cache whose concurrent misses share one load.
package cache

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// An absence lasts for minAbsenceLifetime and maxAbsenceCount times its load, so that a caller can learn of that many in turn.
const (
	minAbsenceLifetime = time.Second
	maxAbsenceCount    = 16
)

// Options configures a Cache.
type Options[V any] struct {
	// Capacity bounds the sum of GetSize over the stored values.
	Capacity int64
	GetSize  func(V) int64
	// Lifetime is how long after its load a value is returned.
	Lifetime time.Duration
	// IsAbsence is optional, and reports whether a value stands for something that may appear soon.
	IsAbsence func(V) bool
	// DisableMerging gives every miss its own load.
	DisableMerging bool
}

// Statistics counts the outcomes of Get, and the stored size.
type Statistics struct {
	HitCount    uint64 `json:"hit_count"`
	LoadCount   uint64 `json:"load_count"`
	MergedCount uint64 `json:"merged_count"`
	Size        int64  `json:"size"`
}

// Cache is safe for concurrent use. Stored values are shared, so callers do not modify them.
type Cache[K comparable, V any] struct {
	options Options[V]

	mutex sync.Mutex
	items map[K]*list.Element
	// recency holds *item values, the most recently used first.
	recency    list.List
	loads      map[K]*load[V]
	statistics Statistics
}

type item[K comparable, V any] struct {
	key        K
	value      V
	expiryTime time.Time
}

// load is a call of a load function; value and err are set before done is closed.
type load[V any] struct {
	done  chan struct{}
	value V
	err   error
}

// New returns an empty Cache.
func New[K comparable, V any](options Options[V]) *Cache[K, V] {
	return &Cache[K, V]{options: options, items: make(map[K]*list.Element), loads: make(map[K]*load[V])}
}

// Get returns the value of key. On a miss it joins the load in progress, or
// starts loadValue on a new goroutine. A load outlives the caller that started
// it, so cancelling ctx affects no other waiter; loadValue must therefore have
// its own timeout. An error reaches every waiter and is not stored.
func (c *Cache[K, V]) Get(ctx context.Context, key K, loadValue func() (V, error)) (V, error) {
	c.mutex.Lock()
	if value, ok := c.findValue(key); ok {
		c.mutex.Unlock()
		return value, nil
	}
	pending := c.joinOrStartLoad(key, loadValue)
	c.mutex.Unlock()
	select {
	case <-pending.done:
		return pending.value, pending.err
	case <-ctx.Done():
		var zero V
		return zero, ctx.Err()
	}
}

// Peek returns the stored value of key without loading it.
func (c *Cache[K, V]) Peek(key K) (V, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findValue(key)
}

// Contains reports whether key is stored or being loaded.
func (c *Cache[K, V]) Contains(key K) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.items[key] != nil || c.loads[key] != nil
}

// RemoveExpired frees the values that are past their lifetime.
func (c *Cache[K, V]) RemoveExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, element := range c.items {
		if now.After(element.Value.(*item[K, V]).expiryTime) {
			c.removeElement(element)
		}
	}
}

// GetStatistics returns the current counts.
func (c *Cache[K, V]) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statistics
}

func (c *Cache[K, V]) findValue(key K) (value V, ok bool) {
	element := c.items[key]
	if element == nil {
		return value, false
	}
	stored := element.Value.(*item[K, V])
	if time.Now().After(stored.expiryTime) {
		c.removeElement(element)
		return value, false
	}
	c.recency.MoveToFront(element)
	c.statistics.HitCount++
	return stored.value, true
}

func (c *Cache[K, V]) joinOrStartLoad(key K, loadValue func() (V, error)) *load[V] {
	if pending := c.loads[key]; pending != nil && !c.options.DisableMerging {
		c.statistics.MergedCount++
		return pending
	}
	pending := &load[V]{done: make(chan struct{})}
	c.loads[key] = pending
	c.statistics.LoadCount++
	go func() {
		defer close(pending.done)
		startTime := time.Now()
		pending.value, pending.err = loadValue()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.loads, key)
		if pending.err == nil {
			c.storeValue(key, pending.value, time.Since(startTime))
		}
	}()
	return pending
}

func (c *Cache[K, V]) storeValue(key K, value V, loadDuration time.Duration) {
	size := c.options.GetSize(value)
	if size > c.options.Capacity || c.items[key] != nil {
		return
	}
	for c.statistics.Size+size > c.options.Capacity {
		c.removeElement(c.recency.Back())
	}
	lifetime := c.options.Lifetime
	if c.options.IsAbsence != nil && c.options.IsAbsence(value) {
		lifetime = min(lifetime, minAbsenceLifetime+maxAbsenceCount*loadDuration)
	}
	c.items[key] = c.recency.PushFront(&item[K, V]{key, value, time.Now().Add(lifetime)})
	c.statistics.Size += size
}

func (c *Cache[K, V]) removeElement(element *list.Element) {
	removed := c.recency.Remove(element).(*item[K, V])
	delete(c.items, removed.key)
	c.statistics.Size -= c.options.GetSize(removed.value)
}
