package publisher

import (
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// spoolBacklog saves a0, leaves a1 to a3 in the files 2 to 4, and stops the publisher.
func (p *simulatedPublisher) spoolBacklog() {
	p.submitLabels("a0")
	p.setLinkCut(true)
	p.submitLabels("a1", "a2", "a3")
	p.stop()
}

func TestRecordWithDamagedHeaderBecomesGap(t *testing.T) {
	for expected, serials := range map[string][]uint64{
		"a0 gap a2 a3 a4": {2}, "a0 a1 gap a3 a4": {3}, "a0 a1 gap gap a4": {3, 4}, "a0 gap gap gap a4": {2, 3, 4}, "a0 a1 a2 a3 a4": {1},
	} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
			a.spoolBacklog()
			for _, serial := range serials {
				testutil.RequireSuccess(origin, os.WriteFile(a.spool.getRecordPath("match", serial), []byte("damaged"), 0o600))
			}
			a.restartAfter(0).submitLabels("a4")
			origin.requireLabels(expected)
			if end := origin.saved[len(origin.saved)-1].GetEnd(); end != 5*segmentDuration {
				t.Errorf("%s: expected the timeline to end at %s, got %s", expected, 5*segmentDuration, end)
			}
		})
	}
}

var windows1251Tag = "#EXT-X-TEXT:" + strings.Repeat("\xf4", 3000) + "\n"

func TestInvalidRecordDoesNotBlockItsChannel(t *testing.T) {
	for name, testCase := range map[string]struct {
		changeEntry func(*upload.Entry)
		expected    string
	}{
		"text":        {func(entry *upload.Entry) { entry.Tags = windows1251Tag }, "a0 a1 a2 a3"},
		"time zone":   {func(entry *upload.Entry) { entry.ProgramTime = time.Now().In(time.FixedZone("", -60)) }, "a0 a1 a2 a3"},
		"init length": {func(entry *upload.Entry) { entry.Renditions[0].InitLength = 100 }, "a0 a1 gap a3"},
		"bitrate":     {func(entry *upload.Entry) { entry.Renditions[0].Bitrate = -1 }, "a0 a1 gap a3"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
				a.spoolBacklog()
				stored, path := &record{}, a.spool.getRecordPath("match", 3)
				testutil.RequireSuccess(origin, readHeader(path, stored))
				testCase.changeEntry(&stored.Entry)
				testutil.RequireSuccess(origin, a.spool.writeFrames(path, stored, []byte("a2")))
				a.restartAfter(0)
				origin.requireLabels(testCase.expected)
				origin.runLocked(func() {
					_, err := origin.state.Encode()
					testutil.RequireSuccess(origin, err)
				})
			})
		})
	}
}

func TestSubmissionWithInvalidTextIsRepaired(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		submission := newLiveSubmission("a0")
		submission.Tags = windows1251Tag
		testutil.RequireValue(a.Submit(origin.Context(), submission))
		origin.requireLabels("a0")
	})
}

func TestSubmissionThatIsNotSpooledBecomesGap(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			origin := newSimulatedOrigin(t)
			p := origin.startPublisher(t.TempDir(), paddedLength+600)
			p.setLinkCut(true)
			for index, label := range listSegmentLabels("a", 0, 3) {
				if _, err := p.Submit(t.Context(), newLiveSubmission(label)); errors.Is(err, ErrSpoolFull) != (index > 0) {
					t.Errorf("submission %d returned %v", index, err)
				}
			}
			p.submitLabels("end")
			if isRestarted {
				p = p.restartAfter(0)
			}
			p.setLinkCut(false)
			origin.requireLabels("a0 gap gap end")
		})
	}
}

func TestSegmentAfterRestartDoesNotFillAnUnspooledGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newSimulatedOrigin(t)
		p := origin.startPublisher(t.TempDir(), paddedLength)
		p.setLinkCut(true)
		p.submitLabels("a0")
		if _, err := p.Submit(t.Context(), newLiveSubmission(strings.Repeat("a", paddedLength))); !errors.Is(err, ErrSpoolFull) {
			t.Errorf("expected ErrSpoolFull, got %v", err)
		}
		origin.runLocked(func() { p.link.isCut, p.link.dropsResults = false, true })
		time.Sleep(segmentDuration)
		p.restartAfter(0).submitLabels("a2")
		origin.runLocked(func() {
			if last := origin.saved[len(origin.saved)-1]; last.Revision != 0 || last.Renditions[0].IsGap() {
				t.Errorf("expected a new entry for the last segment, got %+v", last)
			}
		})
	})
}

func TestStreamEndsWhileSpoolDiskFails(t *testing.T) {
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		testutil.RequireSuccess(origin, os.Remove(a.spool.GetPath("tmp")))
		if _, err := a.Submit(origin.Context(), newLiveSubmission("a1")); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("expected the disk's error, got %v", err)
		}
		a.submitLabels("end")
		origin.requireLabels("a0 gap end")
	})
}

func TestSpoolLimitCountsHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		submission := newLiveSubmission("a0")
		submission.Tags = "#" + strings.Repeat("x", 5000) + "\n"
		if _, err := newSimulatedOrigin(t).startPublisher(t.TempDir(), 5000).Submit(t.Context(), submission); !errors.Is(err, ErrSpoolFull) {
			t.Errorf("expected ErrSpoolFull, got %v", err)
		}
	})
}

func TestSyntheticSourceWaitsWhileSpoolIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newSimulatedOrigin(t)
		p := origin.startPublisher(t.TempDir(), 6000)
		p.startPlan(1, 0, "w", "x", "y", "z")
		time.Sleep(time.Second)
		p.setLinkCut(true)
		time.Sleep(10 * time.Second)
		p.setLinkCut(false)
		time.Sleep(8 * time.Second)
		if count := len(origin.listLabels()); count != 4*10 {
			t.Errorf("expected 10 segments of each of 4 channels, got %d", count)
		}
	})
}
