package node

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns the error of ctx as soon as that is done.
func Sleep(ctx context.Context, duration time.Duration) error {
	// An already expired timer can crash the race detector inside testing/synctest.
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
