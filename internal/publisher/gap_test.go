package publisher

import (
	"errors"
	"os"
	"path/filepath"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		submission := newLiveSubmission("a0")
		submission.Tags = windows1251Tag
		testutil.RequireValue(a.Submit(origin.Context(), submission))
		origin.requireLabels("a0")
	})
}

func TestSubmissionThatIsNotSpooledBecomesGap(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		testutil.RequireSuccess(origin, os.Remove(a.spool.GetPath("tmp")))
		if _, err := a.Submit(origin.Context(), newLiveSubmission("a1")); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("expected the disk's error, got %v", err)
		}
		a.submitLabels("end")
		origin.requireLabels("a0 a1 end")
	})
}

func TestPrimaryWithFailedDiskLosesNoSegment(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, b *simulatedPublisher) {
		time.AfterFunc(300*time.Millisecond, func() { b.submitLabels("b0", "b1", "b2", "b3", "b4", "end") })
		a.submitLabels("a0")
		testutil.RequireSuccess(origin, os.Remove(a.spool.GetPath("tmp")))
		a.submitWithError(os.ErrNotExist, "a1", "a2", "a3")
		origin.requireLabels("a0 a1 a2 a3 b3 b4 end")
	})
}

func TestSegmentsBeyondTheMemoryLimitBecomeGaps(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		testutil.RequireSuccess(origin, a.unsyncedBytes.Acquire(origin.Context(), maxUnsyncedLength-2*paddedLength))
		testutil.RequireSuccess(origin, os.Remove(a.spool.GetPath("tmp")))
		a.setLinkCut(true)
		a.submitWithError(os.ErrNotExist, listSegmentLabels("a", 1, 3)...)
		a.setLinkCut(false)
		origin.requireLabels("a0 a1 gap")
		a.submitWithError(ErrNotSynced, listSegmentLabels("a", 3, 5)...)
		testutil.RequireSuccess(origin, os.Mkdir(a.spool.GetPath("tmp"), 0o700))
		a.setLinkCut(true)
		a.submitLabels("a5")
		a.restartAfter(0)
		origin.requireLabels("a0 a1 gap a3 a4 a5")
	})
}

// submitWithError is submitLabels for submissions that return expected.
func (p *simulatedPublisher) submitWithError(expected error, labels ...string) {
	for _, label := range labels {
		if _, err := p.Submit(p.link.Context(), newLiveSubmission(label)); !errors.Is(err, expected) {
			p.link.Errorf("expected the error %v, got %v", expected, err)
		}
		time.Sleep(segmentDuration)
	}
}

func TestGapsOfAFullSpoolSurviveARestart(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		origin := newSimulatedOrigin(t)
		p := origin.startPublisher(t.TempDir(), 2*paddedLength)
		p.submitLabels("a0")
		p.setLinkCut(true)
		p.submitLabels(listSegmentLabels("a", 1, 2)...)
		p.submitWithError(ErrSpoolFull, listSegmentLabels("a", 2, 5)...)
		if files := testutil.RequireValue(os.ReadDir(p.spool.GetPath(channelsName, "match"))); len(files) > 2 {
			t.Errorf("expected at most one segment and one gap, got %v", files)
		}
		p.restartAfter(0).submitLabels("a5")
		origin.requireLabels("a0 a1 gap gap gap a5")
	})
}

func TestDeletedRecordBecomesGap(t *testing.T) {
	t.Parallel()
	for expected, path := range map[string]string{
		"a0 gap a2 a3": "channels/match/00000000000000000002", "a0 a1 gap a3": "channels/match/00000000000000000003", "a0 a1 a2 a3": "known/match",
	} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
			a.spoolBacklog()
			testutil.RequireSuccess(origin, os.Remove(a.spool.GetPath(path)))
			a.restartAfter(0)
			origin.requireLabels(expected)
		})
	}
}

func TestSpoolLimitCountsHeaders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		submission := newLiveSubmission("a0")
		submission.Tags = "#" + strings.Repeat("x", 5000) + "\n"
		if _, err := newSimulatedOrigin(t).startPublisher(t.TempDir(), 5000).Submit(t.Context(), submission); !errors.Is(err, ErrSpoolFull) {
			t.Errorf("expected ErrSpoolFull, got %v", err)
		}
	})
}

func TestSyntheticSourceWaitsWhileSpoolIsFull(t *testing.T) {
	t.Parallel()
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

// setDiskFull makes every write of a file's contents fail, or succeed again.
func (p *simulatedPublisher) setDiskFull(isFull bool) {
	if path := p.spool.GetPath("tmp"); isFull {
		testutil.RequireSuccess(p.link, os.Remove(path))
	} else {
		testutil.RequireSuccess(p.link, os.Mkdir(path, 0o700))
	}
}

func TestRestartAfterFullDiskAddsNoGap(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		a.submitLabels("a0")
		a.setDiskFull(true)
		a.submitWithError(ErrNotSynced, "a1")
		a.submitLabels("end")
		a.setDiskFull(false)
		a.setLinkCut(true)
		a.submitLabels("a2")
		a.restartAfter(0)
		origin.requireLabels("a0 a1 end a2")
	})
}

func TestRestartMarksOrSavesTheSegmentsInMemory(t *testing.T) {
	t.Parallel()
	for isSpaceFreed, expected := range map[bool]string{false: "a0 a1 gap gap a4", true: "a0 a1 a2 a3 a4"} {
		for _, hasBacklog := range []bool{false, true} {
			runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
				a.submitLabels("a0")
				a.setLinkCut(hasBacklog)
				a.submitLabels("a1")
				a.setLinkCut(true)
				a.setDiskFull(true)
				a.submitWithError(ErrNotSynced, "a2", "a3")
				if isSpaceFreed {
					a.setDiskFull(false)
				}
				a.restartAfter(0).submitLabels("a4")
				origin.requireLabels(expected)
			})
		}
	}
}

func TestLateSegmentIsSavedWhileDiskIsFull(t *testing.T) {
	t.Parallel()
	runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
		index := testutil.RequireValue(a.Submit(origin.Context(), newLiveSubmission("")))
		time.Sleep(segmentDuration)
		a.setDiskFull(true)
		if err := a.SubmitLate(origin.Context(), index, newLiveSubmission("a0")); !errors.Is(err, ErrNotSynced) {
			t.Errorf("expected ErrNotSynced, got %v", err)
		}
		a.submitWithError(ErrNotSynced, "a1")
		origin.requireLabels("gap a0 a1")
	})
}

func TestDamagedChannelDirectoryLeavesGaps(t *testing.T) {
	t.Parallel()
	for hasBacklog, expected := range map[bool]string{false: "a0 a4", true: "a0 gap gap gap a4"} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
			if hasBacklog {
				a.spoolBacklog()
			} else {
				a.submitLabels("a0")
				a.stop()
			}
			testutil.RequireSuccess(origin, os.RemoveAll(a.spool.GetPath(channelsName, "match")))
			a = a.restartAfter(0)
			// A corrupt directory is still listed.
			testutil.RequireSuccess(origin, a.loadChannel("match"))
			a.submitLabels("a4")
			origin.requireLabels(expected)
		})
	}
}

func TestDamagedChannelDirectoryLeavesGapsAfterACrash(t *testing.T) {
	t.Parallel()
	for waitingCount, expected := range []string{"a0 a4", "a0 gap a4", "a0 gap gap a4"} {
		runWithPublishers(t, func(origin *simulatedOrigin, a, _ *simulatedPublisher) {
			a.submitLabels("a0")
			a.setLinkCut(true)
			a.submitLabels(listSegmentLabels("a", 1, 1+waitingCount)...)
			crashedDirectory := a.copySpool()
			testutil.RequireSuccess(origin, os.RemoveAll(filepath.Join(crashedDirectory, channelsName, "match")))
			a = origin.startPublisher(crashedDirectory, 0)
			// A corrupt directory is still listed.
			testutil.RequireSuccess(origin, a.loadChannel("match"))
			a.submitLabels("a4")
			origin.requireLabels(expected)
		})
	}
}
