package hls

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/edge/congestion"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

// broadcastViewer has joined a channel of 0.4, 1, 2.5 and 8 Mbit/s with separate audio, 1 s after the save of entry 4.
type broadcastViewer struct {
	*testEdge
	source *feedtest.Source
	ticket string
}

func joinBroadcast(t *testing.T, roundTrip time.Duration) *broadcastViewer {
	v := &broadcastViewer{source: feedtest.NewSource()}
	v.testEdge = startTestEdge(t, v.source, ampleCapacity)
	for range 4 {
		time.Sleep(feedtest.SegmentDuration)
		v.saveEntry()
	}
	time.Sleep(time.Second)
	v.ticket = v.issueTicket()
	v.sendRequest(v.ticket, "0/99.ts") // It opens the session.
	(*v.pathObserver.Load()).ObservePath(viewerhttp.PathMeasurement{RTT: roundTrip, MinRTT: roundTrip, PacketLength: 1500})
	return v
}

func (v *broadcastViewer) saveEntry() {
	entry := media.Entry{
		Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerMPEGTS,
		Program: media.Program{Tracks: []media.Track{{Name: "English"}}},
	}
	var segments [][]byte
	for _, bitrate := range []int64{400e3, 1e6, 2.5e6, 8e6} {
		entry.Renditions, segments = append(entry.Renditions, media.Rendition{Bitrate: bitrate}), append(segments, make([]byte, bitrate/4))
	}
	v.source.Append(entry, append(segments, []byte("audio"))...)
	synctest.Wait()
}

// playEntry4 downloads that entry at goodput, in bit/s, and at loss.
func (v *broadcastViewer) playEntry4(goodput, loss float64) {
	v.getText(v.ticket, "3/live.m3u8")
	v.getText(v.ticket, "0/4.ts")
	v.observePath(40, viewerhttp.PathMeasurement{
		AcknowledgedLength: int(goodput / 8 / 20), RetransmittedLength: int(loss * goodput / 8 / 20), DeliveryRate: goodput, BacklogDuration: time.Second / 20,
	})
}

func TestUnmeasuredLongPathGetsASmallSecondSegment(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]string{10 * time.Millisecond: "\n4.ts\n", 80 * time.Millisecond: "\n../1/4.ts\n"} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, roundTrip)
			time.Sleep(300 * time.Millisecond)
			if text := v.getText(v.ticket, "3/live.m3u8"); !strings.HasSuffix(text, expected) {
				t.Errorf("roundTrip %s: expected %q at the end of\n%s", roundTrip, expected, text)
			}
		})
	}
}

func TestStepUpOnAShortPathIsLimitedOnlyIfItComesLate(t *testing.T) {
	for _, test := range []struct {
		roundTrip, delay time.Duration
		expected         string
	}{{20 * time.Millisecond, 0, "\n4.ts\n"}, {20 * time.Millisecond, 900 * time.Millisecond, "\n../2/4.ts\n"}, {time.Millisecond, 900 * time.Millisecond, "\n4.ts\n"}} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, test.roundTrip)
			time.Sleep(time.Second)
			v.saveEntry()
			time.Sleep(test.delay)
			if text := v.getText(v.ticket, "3/live.m3u8?pathway=start"); !strings.Contains(text, test.expected) {
				t.Errorf("%+v: got\n%s", test, text)
			}
		})
	}
}

func TestUnmeasuredLongPathIsLimitedAfterAFailoverButNotAfterAnotherMove(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, 80*time.Millisecond)
			v.options.IsAdopted = func(*http.Request) bool { return isAdopted }
			v.sessions.listSessions()[0].ticket.Candidates = []wire.EdgeID{backupID, primaryID}
			time.Sleep(maxJoinTicketAge)
			v.saveEntry()
			if text := v.getText(v.ticket, "3/live.m3u8"); strings.HasSuffix(text, "\n5.ts\n") == isAdopted {
				t.Errorf("isAdopted is %t, expected a lower rendition only then in\n%s", isAdopted, text)
			}
		})
	}
}

func TestUnmeasuredLongPathIsLimitedAfterASlowConnectionToTheFirstEdge(t *testing.T) {
	for ticketAge, isLimited := range map[time.Duration]bool{6 * time.Second: true, 20 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, 80*time.Millisecond)
			time.Sleep(time.Second)
			v.saveEntry()
			s := v.sessions.listSessions()[0]
			s.mutex.Lock()
			s.ticket.IssuedAt = time.Now().Add(-ticketAge)
			s.mutex.Unlock()
			if text := v.getText(v.ticket, "3/live.m3u8"); strings.HasSuffix(text, "\n5.ts\n") == isLimited {
				t.Errorf("ticketAge %s: isLimited is %t, got\n%s", ticketAge, isLimited, text)
			}
		})
	}
}

func TestRestoredSessionWithSubstitutesIsLimitedUntilItsPathIsMeasured(t *testing.T) {
	for lastSegment, isLimited := range map[string]bool{"2/4.ts": true, "3/4.ts": false} {
		synctest.Test(t, func(t *testing.T) {
			former := joinBroadcast(t, 80*time.Millisecond)
			former.playEntry4(15e6, 0.04)
			former.getText(former.ticket, lastSegment)
			next := &broadcastViewer{testEdge: startEdgeWithID(t, former.source, ampleCapacity, backupID), source: former.source, ticket: former.ticket}
			next.cipher = former.cipher
			for range 3 {
				time.Sleep(feedtest.SegmentDuration)
				former.saveEntry()
				former.getText(former.ticket, "3/live.m3u8")
			}
			next.RestoreSession(httptest.NewRequest(http.MethodGet, "/", nil), former.saveSession(former.ticket))
			next.observePath(1, viewerhttp.PathMeasurement{})
			next.saveEntry()
			if text := next.getText(next.ticket, "3/live.m3u8"); strings.HasSuffix(text, "\n8.ts\n") == isLimited {
				t.Errorf("after %s: isLimited is %t, got\n%s", lastSegment, isLimited, text)
			}
			next.observePath(4, viewerhttp.PathMeasurement{AcknowledgedLength: 100_000})
			next.saveEntry()
			if text := next.getText(next.ticket, "3/live.m3u8"); !strings.HasSuffix(text, "\n9.ts\n") {
				t.Errorf("after %s: expected no limit on a measured, clean path, got\n%s", lastSegment, text)
			}
		})
	}
}

func TestRadioLinkWithLittleLossStaysLimitedThroughTwoCleanSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := joinBroadcast(t, 80*time.Millisecond)
		for id := range wire.SessionID(20) {
			v.options.RadioLinks.RecordRate(id, 3e6)
		}
		v.playEntry4(15e6, 0.015)
		v.observePath(10, viewerhttp.PathMeasurement{AcknowledgedLength: 125_000, DeliveryRate: 20e6, BacklogDuration: time.Second / 20})
		time.Sleep(time.Second)
		v.saveEntry()
		if text := v.getText(v.ticket, "3/live.m3u8"); !strings.HasSuffix(text, "\n../2/5.ts\n") {
			t.Errorf("expected rendition 2 at the end of\n%s", text)
		}
	})
}

func TestRadioLinksStepUpWaitsForTheNextEntryButAStepDownDoesNot(t *testing.T) {
	for target, isHeld := range map[string]bool{"3/live.m3u8": true, "1/live.m3u8": false} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, 80*time.Millisecond)
			v.playEntry4(15e6, 0.04)
			v.getText(v.ticket, "2/live.m3u8")
			v.observePath(1, viewerhttp.PathMeasurement{}) // A response of the fixture resets the round trip.
			time.AfterFunc(time.Second, v.saveEntry)
			if text := v.getText(v.ticket, target); strings.HasSuffix(text, "5.ts\n") != isHeld {
				t.Errorf("%s: isHeld is %t, got\n%s", target, isHeld, text)
			}
			time.Sleep(2 * time.Second)
		})
	}
}

func TestOverflowOfASlowStartLowersNoRenditionAfterAMove(t *testing.T) {
	for name, test := range map[string]struct {
		ticketAge time.Duration
		expected  string
	}{"join": {0, "\n../2/5.ts\n"}, "move": {time.Minute, "\n5.ts\n"}} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, 20*time.Millisecond)
			s := v.sessions.listSessions()[0]
			synctest.Wait()
			s.mutex.Lock()
			s.ticket.IssuedAt = s.ticket.IssuedAt.Add(-test.ticketAge)
			s.mutex.Unlock()
			v.getText(v.ticket, "3/live.m3u8")
			v.getText(v.ticket, "0/4.ts")
			for range 40 {
				s.ObservePath(viewerhttp.PathMeasurement{
					RTT: 100 * time.Millisecond, MinRTT: 20 * time.Millisecond, PacketLength: 1500,
					AcknowledgedLength: 50_000, RetransmittedLength: 2000, DeliveryRate: 8e6, BacklogDuration: time.Second / 20,
				})
			}
			time.Sleep(time.Second)
			v.saveEntry()
			time.Sleep(1500 * time.Millisecond)
			if text := v.getText(v.ticket, "3/live.m3u8"); !strings.HasSuffix(text, test.expected) {
				t.Errorf("%s: expected %q at the end of\n%s", name, test.expected, text)
			}
		})
	}
}

func TestRadioLinkGetsWhatTheSlowRadioLinksDeliverWithinTheLagLimit(t *testing.T) {
	for name, test := range map[string]struct {
		loss      float64
		otherRate congestion.Rate
		expected  string
	}{"clean link": {0, 3e6, "\n5.ts\n"}, "slow neighbors": {0.04, 3e6, "\n../2/5.ts\n"}, "fast neighbors": {0.04, 15e6, "\n5.ts\n"}} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, 80*time.Millisecond)
			for id := range wire.SessionID(20) {
				v.options.RadioLinks.RecordRate(id, test.otherRate)
			}
			v.playEntry4(15e6, test.loss)
			time.Sleep(time.Second)
			v.saveEntry()
			if text := v.getText(v.ticket, "3/live.m3u8"); !strings.HasSuffix(text, test.expected) {
				t.Errorf("%s: expected %q at the end of\n%s", name, test.expected, text)
			}
		})
	}
}

func TestRadioLinkThatIsAnEntryBehindGetsItAtTheAssumedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := joinBroadcast(t, 80*time.Millisecond)
		for id := range wire.SessionID(20) {
			v.options.RadioLinks.RecordRate(id, 30e6)
		}
		v.playEntry4(30e6, 0.04)
		for _, delay := range []time.Duration{time.Second, feedtest.SegmentDuration} {
			time.Sleep(delay)
			v.saveEntry()
		}
		if text := v.getText(v.ticket, "3/live.m3u8"); !strings.Contains(text, "\n../2/5.ts\n") {
			t.Errorf("expected entry 5 in rendition 2, got\n%s", text)
		}
	})
}

func TestOverflowInASlowStartIsForgottenAfterASegmentWithoutLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := joinBroadcast(t, 150*time.Millisecond)
		for id := range wire.SessionID(20) {
			v.options.RadioLinks.RecordRate(id, 3e6)
		}
		v.playEntry4(20e6, 0.2)
		v.observePath(10, viewerhttp.PathMeasurement{AcknowledgedLength: 125_000, DeliveryRate: 20e6, BacklogDuration: time.Second / 20})
		time.Sleep(time.Second)
		v.saveEntry()
		if text := v.getText(v.ticket, "3/live.m3u8"); !strings.HasSuffix(text, "\n5.ts\n") {
			t.Errorf("expected the variant's own segment at the end of\n%s", text)
		}
	})
}

func TestOnlyARadioLinksReloadWaitsForTheNextEntry(t *testing.T) {
	const delay = 600 * time.Millisecond
	for name, test := range map[string]struct {
		loss          float64
		isSaved       bool
		expectedDelay time.Duration
	}{"clean link": {0, true, 0}, "radio link": {0.04, true, delay}, "late stream": {0.04, false, delay + saveJitter}} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, 80*time.Millisecond)
			v.playEntry4(15e6, test.loss)
			time.Sleep(time.Second - delay)
			if test.isSaved {
				time.AfterFunc(delay, v.saveEntry)
			}
			startTime := time.Now()
			hasNextEntry := strings.HasSuffix(v.getText(v.ticket, "3/live.m3u8"), "5.ts\n")
			if actual := time.Since(startTime); (actual-test.expectedDelay).Abs() > 10*time.Millisecond || hasNextEntry != (test.expectedDelay == delay) {
				t.Errorf("%s: hasNextEntry is %t after %s, expected an answer after %s", name, hasNextEntry, actual, test.expectedDelay)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestBuiltInPlayerOnALongPathStartsWithTimeForALostSYN(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]string{10 * time.Millisecond: "TIME-OFFSET=-3.900,", 40 * time.Millisecond: "TIME-OFFSET=-2.800,"} {
		synctest.Test(t, func(t *testing.T) {
			v := joinBroadcast(t, roundTrip)
			time.Sleep(900 * time.Millisecond)
			if text := v.getText(v.ticket, "0/live.m3u8", "Origin", ""); !strings.Contains(text, expected) {
				t.Errorf("roundTrip %s: expected %s in\n%s", roundTrip, expected, text)
			}
		})
	}
}

func TestSaveAfterTheAudioPlaylistDoesNotMoveTheStartOfTheVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := joinBroadcast(t, 10*time.Millisecond)
		time.Sleep(time.Second)
		v.getText(v.ticket, presentation.FormatTrackID(&media.Track{Name: "English"})+"/live.m3u8")
		v.saveEntry()
		if text := v.getText(v.ticket, "0/live.m3u8"); !strings.Contains(text, "TIME-OFFSET=-5.800,") {
			t.Errorf("expected a start 5.8 s before the end of\n%s", text)
		}
	})
}
