package viewer

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/viewer/receiver"
)

func TestLongestFeedbackFitsADatagram(t *testing.T) {
	const year = 365 * 24 * time.Hour
	report := wire.TransferReport{Missing: make([]uint8, receiver.MaxBlockCount)}
	feedback := wire.Feedback{
		Cookie: make([]byte, maxCookieLength), Position: wire.Position{NextSequence: math.MaxInt64, Deadline: year},
		Arrivals:  wire.Arrivals{ReportTime: year, Log: make([]byte, wire.MaxArrivalLogLength)},
		Playback:  wire.PlaybackReport{IsPresent: true, Bitrate: 1e9, StartTime: year, Lag: year},
		Transfers: [wire.TransferSlotCount]wire.TransferReport{report, report},
	}
	if limitReports(&feedback.Transfers, 0); len(feedback.Transfers[0].Missing) != receiver.MaxBlockCount || feedback.Transfers[1].Missing != nil {
		t.Fatalf("got the reports %v, expected all blocks of the first transfer and none of the second", feedback.Transfers)
	}
	feedback.Transfers[1].Missing = make([]uint8, maxReportedBlockCount-receiver.MaxBlockCount)
	for _, counter := range reflect.ValueOf(&feedback.Playback.PlaybackCounters).Elem().Fields() {
		counter.SetUint(math.MaxUint32)
	}
	sealer := wire.NewSealer([16]byte{}, 1)
	if length := len(sealer.Seal(nil, 1, &feedback)); length > wire.MaxDatagramSize {
		t.Errorf("the longest Feedback has %d bytes, expected at most %d", length, wire.MaxDatagramSize)
	}
	feedback.Cookie, feedback.Transfers, feedback.Renewal = nil, [wire.TransferSlotCount]wire.TransferReport{}, make([]byte, math.MaxUint8)
	if length := len(sealer.Seal(nil, 1, &feedback)); length > wire.MaxDatagramSize {
		t.Errorf("the longest Feedback with a renewal has %d bytes, expected at most %d", length, wire.MaxDatagramSize)
	}
}

func TestLongestAnnouncementIsNoLongerThanASymbol(t *testing.T) {
	const longDuration = 365 * 24 * time.Hour
	announcement := wire.Announcement{
		Status:   wire.Status{NewestSequence: 1 << 40, NewestEnd: longDuration, NewestAge: longDuration, TargetDuration: time.Minute, NextSend: time.Minute, Link: wire.Link{Rate: 1e12}},
		Sequence: 1 << 40, Start: longDuration, Duration: time.Minute, Length: 1 << 24, InitLength: 1 << 24, Bitrate: 1e12, Discontinuity: math.MaxUint32, ProgramTime: 1 << 48,
		HasTags: true, Tags: wire.TagList(make([]byte, wire.MaxTagListLength)),
	}
	sealer := wire.NewSealer([16]byte{}, 1)
	if length := len(sealer.Seal(nil, 1, &announcement)); length > wire.SymbolOverhead+fec.MaxSymbolSize {
		t.Errorf("the longest Announcement has %d bytes, expected at most %d", length, wire.SymbolOverhead+fec.MaxSymbolSize)
	}
}
