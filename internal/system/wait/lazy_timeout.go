package wait

import (
	"context"
	"sync"
	"time"
)

// LazyTimeout is the context of context.WithDeadline for a caller that rarely waits. It starts its timer, and begins to
// watch its parent, at the first call of Done, Err or Value. It must not be copied.
type LazyTimeout struct {
	parent   context.Context
	deadline time.Time
	once     sync.Once
	started  context.Context
	cancel   context.CancelFunc
}

// Reset prepares the zero value, or one for which Stop has returned false.
func (c *LazyTimeout) Reset(parent context.Context, deadline time.Time) {
	*c = LazyTimeout{parent: parent, deadline: deadline}
}

// Stop cancels c if it has started, and reports whether it has. The timer of a derived context may then still use c.
// No call that starts c may be concurrent with Stop, or follow it.
func (c *LazyTimeout) Stop() (hasStarted bool) {
	if c.cancel != nil {
		c.cancel()
	}
	return c.cancel != nil
}

func (c *LazyTimeout) getStarted() context.Context {
	c.once.Do(func() { c.started, c.cancel = context.WithDeadline(c.parent, c.deadline) })
	return c.started
}

// Deadline implements context.Context.
func (c *LazyTimeout) Deadline() (time.Time, bool) {
	if deadline, hasDeadline := c.parent.Deadline(); hasDeadline && deadline.Before(c.deadline) {
		return deadline, true
	}
	return c.deadline, true
}

// Done implements context.Context.
func (c *LazyTimeout) Done() <-chan struct{} { return c.getStarted().Done() }

// Err implements context.Context.
func (c *LazyTimeout) Err() error { return c.getStarted().Err() }

// Value implements context.Context.
func (c *LazyTimeout) Value(key any) any { return c.getStarted().Value(key) }
