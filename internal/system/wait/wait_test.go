package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollUntilSuccess(t *testing.T) {
	errNotReady := errors.New("not ready")
	for name, test := range map[string]struct {
		successTime, contextTimeout, expectedElapsed time.Duration
		expectedErr                                  error
	}{
		"success at once":      {0, time.Hour, 0, nil},
		"success in time":      {2500 * time.Millisecond, time.Hour, 3 * time.Second, nil},
		"timeout":              {time.Hour, time.Hour, 6 * time.Second, errNotReady},
		"context ends earlier": {time.Hour, 1500 * time.Millisecond, 1500 * time.Millisecond, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.contextTimeout)
			defer cancel()
			startTime := time.Now()
			err := PollUntilSuccess(ctx, time.Second, 5*time.Second, func() error {
				if time.Since(startTime) < test.successTime {
					return errNotReady
				}
				return nil
			})
			if elapsed := time.Since(startTime); !errors.Is(err, test.expectedErr) || elapsed != test.expectedElapsed {
				t.Errorf("%s: got error %v after %v, expected %v after %v", name, err, elapsed, test.expectedErr, test.expectedElapsed)
			}
		})
	}
}
