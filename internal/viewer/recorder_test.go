package viewer

import (
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// newPlayingRecorder returns a recorder that joined at 1 s, was refused once and started playback at 4 s.
func newPlayingRecorder() *playbackRecorder {
	recorder := newPlaybackRecorder(time.Second, wire.PlayerNative)
	recorder.handleEvent(&Event{Kind: EventRetryAfter})
	recorder.beginSession(wire.ReasonJoin)
	recorder.handleEvent(&Event{Kind: EventSegment, PlayAt: 4 * time.Second, Bitrate: 1e6})
	return &recorder
}

func TestRecorderStartTimeIncludesRetries(t *testing.T) {
	report := newPlayingRecorder().takeReport(5*time.Second, time.Second, 3*time.Second, false)
	expected := wire.PlaybackReport{
		IsPresent: true, StartTime: 3 * time.Second, Bitrate: 1e6, Lag: 3 * time.Second,
		PlaybackCounters: wire.PlaybackCounters{WatchMilliseconds: 1000, RefusalCount: 1},
	}
	if report != expected {
		t.Errorf("report is %+v, expected %+v", report, expected)
	}
}

func TestRecorderReportsAFreezeAtOnceAndCountsItOnce(t *testing.T) {
	recorder := newPlayingRecorder()
	recorder.takeReport(5900*time.Millisecond, 100*time.Millisecond, 0, false)
	if report := recorder.takeReport(5950*time.Millisecond, 50*time.Millisecond, 0, false); report.IsPresent {
		t.Errorf("an unchanged state was reported again after 50 ms: %+v", report)
	}
	if report := recorder.takeReport(6200*time.Millisecond, -200*time.Millisecond, 0, false); !report.IsFrozen || report.StallMilliseconds != 200 || report.StallCount != 1 {
		t.Errorf("report during the freeze is %+v, expected one stall of 200 ms", report)
	}
	recorder.handleEvent(&Event{Kind: EventSkip, SkipReason: SkipLate, Sequence: 2, LastSequence: 3, Duration: 4 * time.Second})
	recorder.handleEvent(&Event{Kind: EventJump})
	recorder.handleEvent(&Event{Kind: EventSegment, PlayAt: 9 * time.Second, Stall: 3 * time.Second})
	report := recorder.takeReport(10*time.Second, time.Second, 0, false)
	expected := wire.PlaybackCounters{WatchMilliseconds: 6000, StallMilliseconds: 4000, StallCount: 1, SkippedSegmentCount: 2, JumpCount: 1, RefusalCount: 1}
	if report.IsFrozen || report.PlaybackCounters != expected {
		t.Errorf("report after the freeze is %+v, expected %+v", report, expected)
	}
}

func TestRecorderRepeatsOnlyWhatASilentEdgeMissed(t *testing.T) {
	for reason, expectedMilliseconds := range map[wire.JoinReason]uint32{wire.ReasonFailover: 3000, wire.ReasonRebalance: 1000} {
		recorder := newPlayingRecorder()
		recorder.takeReport(5*time.Second, time.Second, 0, false)
		recorder.handleEvent(&Event{Kind: EventSegment, PlayAt: 6 * time.Second})
		recorder.takeReport(7*time.Second, time.Second, 0, false)
		recorder.beginSession(reason)
		report := recorder.takeReport(8*time.Second, time.Second, 0, false)
		if report.WatchMilliseconds != expectedMilliseconds || report.StartTime != 0 || report.RefusalCount != 0 || report.Reason != reason {
			t.Errorf("report after a %s is %+v, expected %d ms of watch time, and no start or refusal", reason, report, expectedMilliseconds)
		}
	}
}
