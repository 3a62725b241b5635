package exchange

import (
	"context"
	"sync"
)

// Log is an append-only list that readers can follow. The zero value is an empty, open log.
type Log[T any] struct {
	mutex    sync.Mutex
	items    []T
	isClosed bool
	// changed is closed by the next change. It is nil while nobody waits.
	changed chan struct{}
}

// Append adds item.
func (l *Log[T]) Append(item T) { l.applyChange(func() { l.items = append(l.items, item) }) }

// Close tells readers that no item will follow.
func (l *Log[T]) Close() { l.applyChange(func() { l.isClosed = true }) }

func (l *Log[T]) applyChange(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// List returns the items so far. The caller must not modify them.
func (l *Log[T]) List() []T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.items
}

// Follow calls handle for each item from firstIndex on, and returns nil after the last one of a closed log.
func (l *Log[T]) Follow(ctx context.Context, firstIndex int, handle func(T)) error {
	for index := firstIndex; ; {
		l.mutex.Lock()
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		items, isClosed, changed := l.items, l.isClosed, l.changed
		l.mutex.Unlock()
		for ; index < len(items); index++ {
			handle(items[index])
		}
		if isClosed {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
