package synthetic

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

func newStream() Stream {
	return Stream{Seed: 1, Channel: "match", Bitrates: []int64{400_000, 8_000_000}, SegmentDuration: 2 * time.Second, MinSizeFactor: 0.8, MaxSizeFactor: 1.2}
}

// Publishers and checkers of different versions must agree on the bytes.
func TestBytesAreStable(t *testing.T) {
	stream := newStream()
	const expected = "495b1aaaf324509b2c649d6ff21ee39f74291609aa3517f34db202ed9e383a78"
	if actual := media.ComputeDigest(stream.GenerateSegment(0, 1)).String(); actual != expected {
		t.Errorf("expected the digest %s, got %s", expected, actual)
	}
}

func TestEveryInputChangesTheBytes(t *testing.T) {
	base, otherSeed, otherChannel := newStream(), newStream(), newStream()
	otherSeed.Seed, otherChannel.Channel = 2, "other"
	for index, segment := range [][]byte{otherSeed.GenerateSegment(0, 1), otherChannel.GenerateSegment(0, 1), base.GenerateSegment(1, 1), base.GenerateSegment(0, 2)} {
		if bytes.HasPrefix(segment, base.GenerateSegment(0, 1)[:16]) {
			t.Errorf("variant %d begins like the base segment", index)
		}
	}
}

func TestSegmentsAreIncompressible(t *testing.T) {
	stream := newStream()
	segment := stream.GenerateSegment(0, 1)
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = writer.Write(segment)
	if writer.Close(); compressed.Len() < len(segment) {
		t.Errorf("%d bytes compress to %d", len(segment), compressed.Len())
	}
}

func TestRenditionsShareASizeFactorThatSpansItsRange(t *testing.T) {
	stream := newStream()
	minLength, maxLength := media.MaxSegmentLength, 0
	for sequence := range uint64(1000) {
		length := stream.GetLength(0, sequence)
		minLength, maxLength = min(minLength, length), max(maxLength, length)
		if topLength := stream.GetLength(1, sequence); topLength/20 != length {
			t.Fatalf("sequence %d: expected lengths in the ratio 20, got %d and %d", sequence, topLength, length)
		}
	}
	if minLength < 80_000 || minLength > 81_000 || maxLength < 119_000 || maxLength > 120_000 {
		t.Errorf("expected lengths from 80000 to 120000, got %d to %d", minLength, maxLength)
	}
}

func TestDueOffsets(t *testing.T) {
	schedule := Schedule{Stream: newStream(), History: 3 * time.Second, Phase: 500 * time.Millisecond}
	for sequence, expected := range map[uint64]time.Duration{1: -4 * time.Second, 2: -2 * time.Second, 3: schedule.Phase, 4: schedule.Phase + 2*time.Second} {
		if actual := schedule.GetDueOffset(sequence); actual != expected {
			t.Errorf("sequence %d: expected %s, got %s", sequence, expected, actual)
		}
	}
}

func TestParsePlan(t *testing.T) {
	document, _ := json.Marshal(Plan{Schedules: []Schedule{{Stream: newStream()}}})
	if _, err := ParsePlan([]byte("\uFEFF" + string(document) + "\r\n")); err != nil {
		t.Errorf("expected a byte-order mark and CRLF to be accepted, got %v", err)
	}
	for _, testCase := range [][3]string{
		{`"seed"`, `"sead"`, "sead"},
		{"400000,", "9000000,", "ascending"},
		{"8000000", "80000000", "above the limit"},
		{"0.8", "1.3", "size factors"},
		{"2000000000", "0", "segment_duration"},
	} {
		_, err := ParsePlan([]byte(strings.Replace(string(document), testCase[0], testCase[1], 1)))
		if err == nil || !strings.Contains(err.Error(), testCase[2]) {
			t.Errorf("expected an error with %q, got %v", testCase[2], err)
		}
	}
}

func BenchmarkGenerateSegment(b *testing.B) {
	stream := newStream()
	b.SetBytes(int64(stream.GetLength(1, 1)))
	for b.Loop() {
		stream.GenerateSegment(1, 1)
	}
}
