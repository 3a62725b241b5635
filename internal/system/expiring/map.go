// Package expiring provides a bounded map whose elements expire without a goroutine.
package expiring

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
)

// Map keeps an element for at least one lifetime after its last SetValue, and for less than three. It is safe for concurrent use.
type Map[Key comparable, Value any] struct {
	lifetime time.Duration
	maxCount int

	mutex             sync.Mutex
	current, previous map[Key]Value
	rotationTime      time.Time
}

// NewMap returns a Map that ignores new keys beyond maxCount in one lifetime.
func NewMap[Key comparable, Value any](lifetime time.Duration, maxCount int) *Map[Key, Value] {
	return &Map[Key, Value]{lifetime: lifetime, maxCount: maxCount}
}

func (m *Map[Key, Value]) lockAndRotate() {
	m.mutex.Lock()
	if age := time.Since(m.rotationTime); age >= m.lifetime {
		m.current, m.previous, m.rotationTime = map[Key]Value{}, m.current, time.Now()
		if age >= 2*m.lifetime {
			m.previous = nil
		}
	}
}

// SetValue adds or renews an element.
func (m *Map[Key, Value]) SetValue(key Key, value Value) {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	m.setValue(key, value)
}

// SetValues is SetValue for each of elements, which must not call a method of m.
func (m *Map[Key, Value]) SetValues(elements iter.Seq2[Key, Value]) {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	for key, value := range elements {
		m.setValue(key, value)
	}
}

// setValue renews an element of the current generation with one access, because each misses the caches.
func (m *Map[Key, Value]) setValue(key Key, value Value) {
	count := len(m.current)
	if count >= m.maxCount {
		if _, isKnown := m.current[key]; !isKnown {
			return
		}
	}
	if m.current[key] = value; len(m.current) > count {
		delete(m.previous, key)
	}
}

// RenewValue renews and returns the element with key, which it first adds if there is none. A full map does not keep the result of newValue.
func (m *Map[Key, Value]) RenewValue(key Key, newValue func() Value) Value {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	value, isKnown := m.current[key]
	if !isKnown {
		if value, isKnown = m.previous[key]; !isKnown {
			value = newValue()
		}
		m.setValue(key, value)
	}
	return value
}

// GetValue does not renew the element.
func (m *Map[Key, Value]) GetValue(key Key) (value Value, isKnown bool) {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	if value, isKnown = m.current[key]; !isKnown {
		value, isKnown = m.previous[key]
	}
	return value, isKnown
}

// HasKey reports whether the map has an element with key.
func (m *Map[Key, Value]) HasKey(key Key) bool {
	_, isKnown := m.GetValue(key)
	return isKnown
}

// IsEmpty reports whether the map has no element.
func (m *Map[Key, Value]) IsEmpty() bool {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	return len(m.current)+len(m.previous) == 0
}

// ListValues returns the values in no particular order.
func (m *Map[Key, Value]) ListValues() []Value {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Values(m.current)), maps.Values(m.previous))
}

// CopyElements returns the present elements.
func (m *Map[Key, Value]) CopyElements() map[Key]Value {
	m.lockAndRotate()
	defer m.mutex.Unlock()
	elements := maps.Clone(m.current)
	maps.Copy(elements, m.previous)
	return elements
}
