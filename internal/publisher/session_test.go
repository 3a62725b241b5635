package publisher

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// submitToSession submits label at once, in the session that its first letter names. The label is also its source state.
func (p *simulatedPublisher) submitToSession(label string) (index uint64) {
	submission := newLiveSubmission(label)
	submission.Session, submission.SourceState = uint64(label[0]), fmt.Appendf(nil, "%q", label)
	return testutil.RequireValue(p.Submit(p.link.Context(), submission))
}

// submitRounds submits the labels of each round 100 ms apart, and the rounds in real time.
func (p *simulatedPublisher) submitRounds(rounds ...string) {
	for _, round := range rounds {
		endTime := time.Now().Add(segmentDuration)
		for label := range strings.FieldsSeq(round) {
			p.submitToSession(label)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Until(endTime))
	}
}

func TestStandbySessionOfOnePublisherTakesOver(t *testing.T) {
	t.Parallel()
	// In an outage, the origin appends the held b0 when the lease ends.
	for isCut, expected := range map[bool]string{false: "a0 a1 b1 b2 b3 b4 b5 b6", true: "a0 b0 b1 b2 b3 b4 b5 b6"} {
		runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
			p.submitRounds("a0 b0")
			p.setLinkCut(isCut)
			p.submitRounds("a1 b1", "b2", "b3", "b4", "a5 b5", "a6 b6")
			p.restartAfter(0)
			origin.requireLabels(expected)
		})
	}
}

func TestSessionOfAnEarlierProcessBecomesIdle(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitToSession("a0")
		a.restartAfter(0)
		b.submitLabels("b0", "b1", "b2", "b3")
		// The origin would wait for a minute if the session still counted as running.
		time.AfterFunc(time.Millisecond, func() { b.submitBurst("end") })
		origin.requireSavesWithin(time.Second, 1, 1)
	})
}

func TestEachSessionKeepsItsLastSubmission(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
			p.setLinkCut(isCut)
			p.submitRounds("a0 b0")
			indexes := map[string]uint64{"b1": p.submitToSession("b1"), "a1": p.submitToSession("a1")}
			time.Sleep(segmentDuration)
			p = p.restartAfter(0)
			for label, expected := range indexes {
				if index, state := p.GetLastSubmission("match", uint64(label[0])); index != expected || string(state) != `"`+label+`"` {
					origin.Errorf("got the index %d and the state %s, expected %d and %s", index, state, expected, label)
				}
			}
		})
	}
}

func TestSessionsBeyondTheLimitAreStillUploaded(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
		p.setLinkCut(true)
		var labels []string
		for index := range maxSessionCount + 8 {
			labels = append(labels, fmt.Sprintf("%c%d", 'A'+index, index))
		}
		p.submitRounds(labels...)
		p = p.restartAfter(0)
		origin.requireLabels(strings.Join(labels, " "))
		if index, _ := p.GetLastSubmission("match", 'A'); index != 0 {
			t.Errorf("expected the oldest session to be forgotten, got its index %d", index)
		}
	})
}

func TestDamagedRecordBecomesAGapOfItsOwnSession(t *testing.T) {
	t.Parallel()
	// The files 3 and 4 hold a1 and b1.
	for serial, expected := range map[uint64]string{3: "a0 b0 b1 b2", 4: "a0 a1 a2 b2"} {
		runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
			p.setLinkCut(true)
			p.submitRounds("a0 b0", "a1 b1", "a2 b2")
			testutil.RequireSuccess(origin, os.WriteFile(p.spool.getRecordPath("match", serial), []byte("damaged"), 0o600))
			p.restartAfter(0)
			origin.requireLabels(expected)
		})
	}
}

func TestLateSegmentFillsTheGapOfItsOwnSession(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
		gap, late := newLiveSubmission(""), newLiveSubmission("a0")
		gap.Session, late.Session = 'a', 'a'
		index := testutil.RequireValue(p.Submit(origin.Context(), gap))
		p.submitRounds("", "b1", "b2")
		testutil.RequireSuccess(origin, p.SubmitLate(origin.Context(), index, late))
		origin.requireLabels("gap b1 b2 a0")
	})
}

func TestOnlyAContinuedOrResumedSessionIsNoDiscontinuity(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
		for index, step := range []Submission{{Session: 1}, {Session: 2, ContinuedSession: 1}, {Session: 2, ResumesSource: true}, {Session: 2}, {Session: 3}} {
			submission := newLiveSubmission(fmt.Sprint("a", index))
			submission.Session, submission.ContinuedSession, submission.ResumesSource = step.Session, step.ContinuedSession, step.ResumesSource
			submission.SessionName, p = "invalid\nname", p.restartAfter(segmentDuration)
			testutil.RequireValue(p.Submit(origin.Context(), submission))
		}
		origin.requireLabels("a0 a1 a2 a3 a4")
		origin.requireDiscontinuities(0, 0, 0, 1, 2)
	})
}

func TestCandidatesWaitInTheSpoolWhileTheOriginRefusesThem(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		origin.runLocked(func() { origin.refusesCandidates = true })
		a.submitLabels("a0", "a1")
		origin.requireLabels("")
		origin.runLocked(func() { origin.refusesCandidates = false })
		origin.requireLabels("a0 a1")
	})
}

func TestEventsReportEachStateOfACandidate(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		a.submitLabels("a0")
		a.setLinkCut(true)
		a.submitLabels("a1")
		b.submitLabels("b2", "b3", "b4", "b5")
		a.setLinkCut(false)
		b.submitLabels("b6", "b7")
		a.submitBurst("a8")
		b.submitLabels("b8", "b9")
		origin.requireLabels("a0 b2 b3 b4 b5 b6 b7 b8 b9 missed a1")
		for p, expected := range map[*simulatedPublisher]string{
			a: "upload 1, acknowledged 1, upload 2, missed 1, upload 0, held 0, refused 0",
			b: "upload 1, held 1, upload 2, held 2, upload 3, held 3, acknowledged 2, acknowledged 3, acknowledged 4, upload 5, acknowledged 5, upload 6, acknowledged 6",
		} {
			p.stop()
			var actual []string
			for _, event := range p.link.events {
				hasUpload := slices.ContainsFunc(p.link.events, func(first Event) bool {
					return first.Type == EventUpload && first.Session == event.Session && first.Index == event.Index && first.Time.Equal(event.StartedAt)
				})
				if hasUpload && event.Session != 0 {
					actual = append(actual, fmt.Sprint(event.Type, " ", event.Sequence))
				}
			}
			if !strings.HasPrefix(strings.Join(actual, ", "), expected) {
				t.Errorf("expected the first events %q, got %q", expected, strings.Join(actual, ", "))
			}
		}
	})
}

func TestRemainderDoesNotDelayATakeover(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, p, _ *simulatedPublisher) {
		remainder := newLiveSubmission("")
		remainder.Session, remainder.Duration, remainder.Segments = 'a', media.RemainderDuration, [][]byte{nil, []byte("audio")}
		remainder.Tracks = []media.Track{{Rendition: media.Rendition{Bitrate: 1}}}
		time.AfterFunc(2900*time.Millisecond, func() { testutil.RequireValue(p.Submit(origin.Context(), remainder)) })
		p.submitRounds("a0", "b1")
		if actual := strings.Join(origin.listLabels(), " "); actual != "a0 gap b1" {
			t.Errorf("expected b1 after the remainder within 4 s, got %q", actual)
		}
	})
}

// Simulated time does not advance while a goroutine waits for a mutex, so this test takes real time.
func TestStallOfTheSpoolMakesNoSessionIdle(t *testing.T) {
	t.Parallel()
	p := testutil.RequireValue(Open(Options{SpoolDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	defer p.Close()
	queue := testutil.RequireValue(p.acquireChannel("match"))
	source := queue.getOrCreateSession(1)
	queue.appendMutex.Lock()
	p.inspectChannel("match", func(*channelQueue) { queue.startIdleTimer(source, 0) })
	time.Sleep(maxTimerDelay + 10*time.Millisecond)
	resumeTime := time.Now()
	queue.appendMutex.Unlock()
	testutil.WaitUntil(t, "the session is idle", func() bool { return len(queue.listOldestRecords(1)) > 0 })
	if delay := time.Since(resumeTime); delay < backlogTimeout {
		t.Errorf("the session was idle %v after the stall, expected at least %v", delay, backlogTimeout)
	}
}

func TestUndatedGapsKeepTheCadenceThroughASplice(t *testing.T) {
	t.Parallel()
	startTime := time.Unix(1_800_000_000, 0)
	loadTime, source := startTime.Add(time.Minute), &encoderSession{}
	for index, step := range []struct {
		label                      string
		isSplice                   bool
		submitOffset, sourceOffset time.Duration
	}{
		{"a0", false, 0, 0},
		{"", true, 61 * time.Second, 2 * time.Second},
		{"", false, 61 * time.Second, 4 * time.Second},
		// The first media after the splice begins a new cadence, as does a later gap at a splice.
		{"a3", false, 61 * time.Second, 61 * time.Second},
		{"", true, 70 * time.Second, 70 * time.Second},
	} {
		submission := newLiveSubmission(step.label)
		if submission.BeginsEncoder = step.isSplice; step.label == "" {
			submission.Segments[0] = nil
		}
		next := testutil.RequireValue(submission.newRecord(1))
		next.SubmitTime = startTime.Add(step.submitOffset)
		source.assignTimes(next, loadTime)
		source.recordEnqueue(next)
		if offset := next.SourceTime.Sub(startTime); offset != step.sourceOffset {
			t.Errorf("record %d has the source time %v, expected %v", index, offset, step.sourceOffset)
		}
	}
}
