package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLazyTimeoutEndsAtItsDeadlineOrWithItsParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ctx LazyTimeout
		startTime := time.Now()
		ctx.Reset(t.Context(), startTime.Add(time.Second))
		if deadline, _ := ctx.Deadline(); deadline.Sub(startTime) != time.Second || ctx.Stop() {
			t.Errorf("deadline %v is wrong, or reading it has started the context", deadline)
		}
		time.Sleep(time.Second / 2)
		child, cancel := context.WithTimeout(&ctx, time.Minute)
		defer cancel()
		if err := Sleep(child, time.Hour); !errors.Is(err, context.DeadlineExceeded) || time.Since(startTime) != time.Second || !ctx.Stop() {
			t.Errorf("the wait ended after %v with %v, expected 1s and a timeout", time.Since(startTime), err)
		}

		var orphan LazyTimeout
		parent, cancelParent := context.WithCancel(t.Context())
		orphan.Reset(parent, time.Now().Add(time.Hour))
		if cancelParent(); !errors.Is(orphan.Err(), context.Canceled) {
			t.Errorf("error %v after the parent's end, expected context.Canceled", orphan.Err())
		}
	})
}
