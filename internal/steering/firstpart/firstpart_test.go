package firstpart

import (
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	duration = 2 * time.Second
	// newestDueTime is when the newest of listSegments was due.
	newestDueTime = time.Hour
)

var (
	epoch   = time.Unix(1_800_000_000, 0)
	request = Request{From: netip.MustParseAddrPort("198.18.0.1:5000")}
)

func listSegments(length int) (segments []Segment) {
	encoded := fec.Encode(make([]byte, length), fec.Key{1})
	for index := range 3 {
		start := time.Duration(index) * duration
		entry := &media.Entry{
			Sequence: uint64(index + 1), Start: start, Duration: duration, TargetDuration: duration,
			Renditions: []media.Rendition{{Length: length}},
		}
		segments = append(segments, Segment{Entry: entry, Encoded: encoded, DueTime: newestDueTime + start - 2*duration})
	}
	return segments
}

// countingOutput sends replies of replyLength bytes.
type countingOutput struct {
	replyLength, byteCount, symbolCount int
	sequence                            uint64
}

func (o *countingOutput) SendReply(announcement *wire.Announcement) int {
	if o.byteCount += o.replyLength; announcement != nil {
		o.sequence = announcement.Sequence
	}
	return o.replyLength
}

func (o *countingOutput) BeginSymbols(count, length int) []byte {
	o.byteCount, o.symbolCount = o.byteCount+count*length, o.symbolCount+count
	return make([]byte, count*length)
}

func TestUnprovenAddressGetsAtMostThreeTimesItsBytesAndOnePartWithRepair(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		segments := listSegments(rapid.IntRange(1, wire.MaxPartCount*maxSourceCount*fec.MaxSymbolSize).Draw(t, "length"))
		exchange := NewSender(pacing.NewPacer(1e9), epoch).Begin(newestDueTime, request, 1, segments, false)
		var output countingOutput
		receivedCount := 0
		for _, length := range rapid.SliceOfN(rapid.SampledFrom([]int{wire.MinJoinSize, 700, wire.MaxDatagramSize}), 1, 100).Draw(t, "copies") {
			output.replyLength = min(wire.AmplificationLimit*length, wire.MaxDatagramSize)
			exchange.AnswerCopy(newestDueTime, length, &output)
			if receivedCount += length; output.byteCount > wire.AmplificationLimit*receivedCount {
				t.Fatalf("sent %d bytes for %d", output.byteCount, receivedCount)
			}
		}
		if limit := wire.GetFirstPartSymbolLimit(segments[0].Encoded.GetLayout().GetSourceCount(0)) + maxGlobalCount; output.symbolCount > limit {
			t.Fatalf("sent %d symbols, expected at most %d", output.symbolCount, limit)
		}
	})
}

func TestProofIsAcceptedOnceForItsAddressAndLifetime(t *testing.T) {
	const now = time.Hour
	sender, address := NewSender(pacing.NewPacer(1e9), epoch), request.From.Addr()
	for _, c := range []struct {
		name       string
		session    wire.SessionID
		address    netip.Addr
		age, delay time.Duration
		expected   bool
	}{
		{"first use", 1, address, time.Second, 0, true},
		{"second use", 1, address, time.Second, 0, false},
		{"other address", 2, address.Next(), time.Second, 0, false},
		{"expired", 3, address, auth.AddressProofLifetime, 0, false},
		{"from the future", 4, address, -time.Minute, 0, false},
		{"use at the end of its lifetime", 1, address, time.Second, auth.AddressProofLifetime - 2*time.Second, false},
	} {
		ticket := auth.Ticket{Session: c.session, Address: c.address, IssuedAt: epoch.Add(now - c.age)}
		if actual := sender.ConsumeProof(now+c.delay, &ticket, address); actual != c.expected {
			t.Errorf("%s: got %t", c.name, actual)
		}
	}
	if NewSender(pacing.NewPacer(1e9), epoch).ConsumeProof(time.Second, &auth.Ticket{Address: address, IssuedAt: epoch.Add(-time.Second)}, address) {
		t.Error("a restarted node accepted a proof that it may have accepted before")
	}
}

func TestBundleAboveMaxSegmentLengthIsNotSent(t *testing.T) {
	for length, expected := range map[int]bool{maxSegmentLength: true, maxSegmentLength + 1: false} {
		budget, recent := pacing.NewPacer(1e9), listSegments(length)
		hasPart := NewSender(budget, epoch).Begin(newestDueTime, request, 1, recent, true).HasMedia()
		hasSegment := BeginWholeSegment(newestDueTime, budget, 1, recent) != nil
		if hasPart != expected || hasSegment != expected {
			t.Errorf("length %d: first part = %t, whole segment = %t, expected %t", length, hasPart, hasSegment, expected)
		}
	}
}

func TestSegmentIsOldEnoughAndStreamIsOnTime(t *testing.T) {
	for age, expected := range map[time.Duration]uint64{0: 2, 1650 * time.Millisecond: 2, 1750 * time.Millisecond: 3, 3 * time.Second: 0} {
		var output countingOutput
		now := newestDueTime + age
		NewSender(pacing.NewPacer(1e9), epoch).Begin(now, request, 1, listSegments(1000), true).AnswerCopy(now, wire.MinJoinSize, &output)
		if output.sequence != expected || (output.symbolCount > 0) != (expected > 0) {
			t.Errorf("age %s: sent %d symbols of segment %d, expected segment %d", age, output.symbolCount, output.sequence, expected)
		}
	}
}

func TestJoinsBeyondTheBudgetGetATicketAlone(t *testing.T) {
	const budget, joinCount = 10e6, 1000
	sender, segments := NewSender(pacing.NewPacer(budget), epoch), listSegments(100_000)
	var output countingOutput
	for index := range joinCount {
		now := newestDueTime + time.Duration(index)*time.Second/joinCount
		sender.Begin(now, Request{Tag: [16]byte{byte(index), byte(index >> 8)}}, 1, segments, true).AnswerCopy(now, wire.MinJoinSize, &output)
	}
	if bits := 8 * float64(output.byteCount); bits < 0.9*budget || bits > 1.15*budget {
		t.Errorf("sent %g bits in a second, expected about %g", bits, budget)
	}
}

func TestGlobalRepairFollowsThePartOnlyWithinTheBudget(t *testing.T) {
	segments := listSegments(100_000)
	partCount := wire.GetFirstPartSymbolLimit(segments[0].Encoded.GetLayout().GetSourceCount(0))
	for budget, expected := range map[float64]int{1e9: partCount + maxGlobalCount, 10e6: partCount} {
		exchange := NewSender(pacing.NewPacer(budget), epoch).Begin(newestDueTime, request, 1, segments, false)
		var output countingOutput
		for range 30 {
			exchange.AnswerCopy(newestDueTime, wire.MaxDatagramSize, &output)
		}
		if output.symbolCount != expected {
			t.Errorf("budget %g: sent %d symbols, expected %d", budget, output.symbolCount, expected)
		}
	}
}

func TestSingleCopiesFromManyPortsUseOnlyTheirShareOfTheBudget(t *testing.T) {
	const budget = 10e6
	// The requests have a fifth of the budget's rate, so their answers have at most three fifths.
	const requestCount = budget / 5 / 8 / 1250
	sender, segments := NewSender(pacing.NewPacer(budget), epoch), listSegments(100_000)
	for index := range uint16(requestCount) {
		now := newestDueTime + time.Duration(index)*time.Second/requestCount
		exchange := sender.Begin(now, Request{From: netip.AddrPortFrom(request.From.Addr(), index)}, 1, segments, false)
		if exchange.AnswerCopy(now, wire.MaxDatagramSize, &countingOutput{}); !exchange.HasMedia() {
			t.Fatalf("request %d gets no media", index)
		}
	}
}

func TestFirstPartIsNeverOfAnEarlierStream(t *testing.T) {
	segments := listSegments(1000)
	segments[1].IsEnd, segments[1].Duration, segments[2].Start = true, time.Millisecond, duration+time.Millisecond
	if NewSender(pacing.NewPacer(1e9), epoch).Begin(newestDueTime, request, 1, segments, false).HasMedia() {
		t.Error("a join at the first segment of a stream got an entry of the previous stream")
	}
}
