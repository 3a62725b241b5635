package publisher

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogOnANarrowUplinkIsSavedInShortUploads(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		origin.runLocked(func() { a.link.byteDuration = 5 * time.Second / paddedLength })
		a.submitLabels(append(listSegmentLabels("a", 0, 32), "end")...)
		a.requireFlushWithin(2 * time.Minute)
		origin.requireWholeStream(32)
		if a.stop(); a.link.maxTransferDuration > maxBatchDuration*5/4 {
			t.Errorf("the longest upload has lasted %v, expected about %v at most", a.link.maxTransferDuration, maxBatchDuration)
		}
	})
}

func TestUploadThatDelaysTheProbesIsNotCancelled(t *testing.T) {
	t.Parallel()
	runWithThreeReplicas(t, func(origin *simulatedOrigin, a *simulatedPublisher) {
		origin.runLocked(func() { a.link.delaysProbes, a.link.byteDuration = true, 10*time.Second/paddedLength })
		a.submitLabels(append(listSegmentLabels("a", 0, 4), "end")...)
		a.requireFlushWithin(2 * time.Minute)
		origin.requireWholeStream(4)
	})
}

func TestResponseTimeoutCountsFromTheLastWriteOrReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, endRequest := newOriginClient(Options{OriginAddresses: []string{"a"}}).watchProgress(t.Context(), "a")
		defer endRequest()
		trace, startTime := httptrace.ContextClientTrace(ctx), time.Now()
		time.Sleep(time.Minute)
		trace.WroteRequest(httptrace.WroteRequestInfo{})
		for range 6 {
			time.Sleep(10 * time.Second)
			_ = trace.Got1xxResponse(http.StatusContinue, nil)
		}
		<-ctx.Done()
		if elapsed, expected := time.Since(startTime), 2*time.Minute+responseTimeout; elapsed != expected || !errors.Is(context.Cause(ctx), errNoResponse) {
			t.Errorf("the request has ended after %v with %v, expected a timeout after %v", elapsed, context.Cause(ctx), expected)
		}
	})
}
