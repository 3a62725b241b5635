package publisher

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPublisherLearnsTheNumberOfAHeldSegment(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		go a.submitLabels("a0", "a1")
		time.Sleep(300 * time.Millisecond)
		go b.submitLabels("b0", "b1", "b2")
		var acknowledged, known uint64
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			synctest.Wait()
			origin.runLocked(func() {
				for _, event := range b.link.events {
					if event.Type == EventAcknowledged {
						acknowledged = event.Sequence
					}
				}
			})
			b.inspectChannel(newSubmission("").Channel, func(queue *channelQueue) { known = queue.known.LastSequence })
			if known < acknowledged {
				t.Errorf("the standby has reported sequence %d, but would tell a restored origin %d", acknowledged, known)
			}
		}
		if acknowledged == 0 {
			t.Error("expected a takeover by the standby")
		}
	})
}
