// Package wait sleeps and polls under a context.
package wait

import (
	"context"
	"fmt"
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

// SleepUntil is Sleep that ends at deadline.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	return Sleep(ctx, time.Until(deadline))
}

// PollUntilSuccess calls check, with interval between calls, until it returns nil. After timeout it returns check's last error.
func PollUntilSuccess(ctx context.Context, interval, timeout time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timed out after %v: %w", timeout, err)
		}
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
