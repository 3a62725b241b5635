package firstpart

import "time"

// expiringMap keeps each value for one to two lifetimes, and takes at most maxCount per lifetime.
type expiringMap[K comparable, V any] struct {
	lifetime          time.Duration
	maxCount          int
	current, previous map[K]V
	rotationTime      time.Duration
}

func (m *expiringMap[K, V]) rotate(now time.Duration) {
	if m.current != nil && now < m.rotationTime {
		return
	}
	m.previous = m.current
	if now >= m.rotationTime+m.lifetime {
		m.previous = nil
	}
	m.current, m.rotationTime = map[K]V{}, now+m.lifetime
}

func (m *expiringMap[K, V]) get(now time.Duration, key K) (V, bool) {
	m.rotate(now)
	value, isFound := m.current[key]
	if !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}

// add returns false if the map is full.
func (m *expiringMap[K, V]) add(now time.Duration, key K, value V) bool {
	m.rotate(now)
	if len(m.current) >= m.maxCount {
		return false
	}
	m.current[key] = value
	return true
}
