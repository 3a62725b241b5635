package viewer

import (
	"math"
	"reflect"
	"testing"
	"time"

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
