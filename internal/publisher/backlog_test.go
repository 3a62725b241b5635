package publisher

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func (p *simulatedPublisher) submitToChannel(t *testing.T, channel string) {
	submission := newSubmission(strings.Repeat("a", 10_000))
	submission.Channel, submission.Duration, submission.TargetDuration = channel, 2*time.Second, 2*time.Second
	testutil.RequireValue(p.Publisher.Submit(t.Context(), submission))
}

func (p *simulatedPublisher) countUnsavedSegments(channel string) (count int) {
	p.inspectChannel(channel, func(queue *channelQueue) { count = countRecordsWithSegments(queue.records) })
	return count
}

func TestBacklogOfOtherChannelsLeavesALiveUploadItsShareOfTheUplink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const channelCount, recordCount, transferDuration = 30, 2, 200 * time.Millisecond
		p := newSimulatedOrigin(t).startPublisher(t.TempDir(), 0)
		p.setLinkCut(true)
		time.Sleep(time.Second)
		for index := range channelCount * recordCount {
			p.submitToChannel(t, fmt.Sprint("other-", index%channelCount))
		}
		time.Sleep(10 * time.Second)
		p.link.runLocked(func() { p.link.byteDuration = transferDuration / 10_000 })
		p.setLinkCut(false)
		// The first record of each channel was live when its upload began.
		time.Sleep(channelCount * transferDuration * 5 / 4)
		p.submitToChannel(t, "live")
		if time.Sleep(1200 * time.Millisecond); p.countUnsavedSegments("live") > 0 {
			t.Errorf("a live upload of %v has not ended within 1.2 s", transferDuration)
		}
		p.requireFlushWithin(channelCount * transferDuration)
	})
}

func TestNewerBacklogsDoNotStarveTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := newBacklogQueue(), time.Now()
		upload := func(delay time.Duration) {
			_, endUpload, _ := queue.waitForTurn(t.Context(), []*record{{SubmitTime: time.Now().Add(-delay)}}, 1)
			time.Sleep(time.Second)
			endUpload()
		}
		var channels sync.WaitGroup
		for range 2 * maxBacklogUploadCount {
			channels.Go(func() {
				for time.Since(startTime) < time.Minute {
					upload(3 * time.Second)
				}
			})
		}
		synctest.Wait()
		if upload(time.Hour); time.Since(startTime) > 2*maxOvertakeDuration {
			t.Errorf("the oldest backlog waited %v, expected at most %v", time.Since(startTime), 2*maxOvertakeDuration)
		}
		channels.Wait()
	})
}
