package steering

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOverdueSummaryKeepsItsRequestAndAnswersNoLaterCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table requestTable
		requestCount := 0
		fetchSummary := func(duration time.Duration, body string) ([]byte, error) {
			ctx, cancel := context.WithTimeout(t.Context(), summaryTimeout)
			defer cancel()
			return table.waitForOwnRequest(ctx, "peer", func() ([]byte, error) {
				requestCount++
				time.Sleep(duration)
				return []byte(body), nil
			})
		}
		for range 2 {
			if _, err := fetchSummary(5*summaryTimeout/2, "outdated"); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("expected a timeout, got %v", err)
			}
		}
		if body, err := fetchSummary(0, "current"); string(body) != "current" || err != nil || requestCount != 2 {
			t.Errorf("expected the current summary from request 2, got %q and %v from request %d", body, err, requestCount)
		}
	})
}
