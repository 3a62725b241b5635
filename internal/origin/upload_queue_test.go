package origin

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestUploadQueueServesThePublisherWithTheLeastWorkFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newUploadQueue(1)
		endTurn := testutil.RequireValue(queue.waitForTurn(t.Context(), []upload.Entry{{PublisherID: 1}, {PublisherID: 1}}))
		if _, err := queue.waitForTurn(t.Context(), []upload.Entry{{PublisherID: 3}}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a full queue returned %v, expected a timeout", err)
		}
		var order []uint64
		for _, publisherID := range []uint64{1, 1, 2} {
			go func() {
				defer testutil.RequireValue(queue.waitForTurn(t.Context(), []upload.Entry{{PublisherID: publisherID}}))()
				order = append(order, publisherID)
			}()
			synctest.Wait()
		}
		endTurn()
		endTurn()
		if synctest.Wait(); !slices.Equal(order, []uint64{2, 1, 1}) || len(queue.publisherWeights) > 0 {
			t.Errorf("got the order %v and the remaining weights %v, expected [2 1 1] and none", order, queue.publisherWeights)
		}
	})
}
