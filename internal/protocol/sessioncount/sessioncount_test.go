package sessioncount

import (
	"bufio"
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func newRecord(session, edge, limit, startSeconds, activitySeconds int) Record {
	return Record{"account", wire.SessionID(session), wire.EdgeID(edge), int32(limit), 1, time.Duration(startSeconds) * time.Second, time.Duration(activitySeconds) * time.Second, 0}
}

func listExcess(records []Record) (sessions []int) {
	for _, verdict := range FindExcess(slices.Clone(records)) {
		sessions = append(sessions, int(verdict.Session))
	}
	return sessions
}

func TestOnlyTheNewestOfOverlappingSessionsAreExcess(t *testing.T) {
	for name, test := range map[string]struct {
		records  []Record
		expected []int
	}{
		"second screen":        {[]Record{newRecord(2, 1, 1, 0, 60), newRecord(1, 2, 1, 50, 60)}, []int{1}},
		"failover":             {[]Record{newRecord(1, 1, 1, 0, 50), newRecord(2, 2, 1, 53, 70)}, nil},
		"overlapping move":     {[]Record{newRecord(1, 1, 1, 0, 55), newRecord(2, 2, 1, 50, 70)}, nil},
		"one ticket":           {[]Record{newRecord(1, 1, 1, 0, 60), newRecord(1, 2, 1, 1, 60), newRecord(1, 3, 1, 2, 60)}, nil},
		"shared ticket":        {[]Record{newRecord(1, 1, 1, 0, 60), newRecord(1, 2, 1, 1, 60), newRecord(1, 3, 1, 2, 60), newRecord(1, 4, 1, 3, 60)}, []int{1}},
		"alternating players":  {[]Record{newRecord(1, 1, 1, 0, 50), newRecord(2, 1, 1, 51, 59), newRecord(1, 2, 1, 60, 66)}, nil},
		"resumed is newest":    {[]Record{newRecord(1, 1, 1, 0, 50), newRecord(2, 1, 1, 51, 66), newRecord(1, 2, 1, 60, 66)}, []int{1}},
		"moved stays oldest":   {[]Record{newRecord(1, 1, 1, 0, 50), newRecord(2, 1, 1, 51, 66), newRecord(1, 2, 1, 54, 66)}, []int{2}},
		"token without limit":  {[]Record{newRecord(1, 1, 0, 0, 60), newRecord(2, 1, 0, 1, 60), newRecord(3, 1, 2, 2, 60)}, []int{3}},
		"excess takes no slot": {[]Record{newRecord(1, 1, 1, 0, 30), newRecord(2, 1, 1, 10, 60), newRecord(3, 1, 1, 40, 60)}, []int{2}},
	} {
		if actual := listExcess(test.records); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected the excess %v, got %v", name, test.expected, actual)
		}
	}
}

func TestFindExcessAgreesWithPairwiseComparison(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var records, kept []Record
		var expected []int
		start := 0
		for session := range rapid.IntRange(0, 12).Draw(t, "count") {
			start += rapid.IntRange(0, 8).Draw(t, "gap")
			record := newRecord(session, 1, rapid.IntRange(0, 3).Draw(t, "limit"), start, start+rapid.IntRange(-2, 40).Draw(t, "duration"))
			overlapCount := 0
			for _, older := range kept {
				if min(older.ActivityTime, record.ActivityTime)-record.StartTime > MinOverlap {
					overlapCount++
				}
			}
			if records = append(records, record); record.Limit > 0 && overlapCount >= int(record.Limit) {
				expected = append(expected, session)
			} else {
				kept = append(kept, record)
			}
		}
		if actual := listExcess(rapid.Permutation(records).Draw(t, "order")); !slices.Equal(actual, expected) {
			t.Fatalf("expected the excess %v, got %v", expected, actual)
		}
	})
}

func TestRoutesHaveBoundedDegreeAndLength(t *testing.T) {
	for positionCount, maxHopCount := range map[int]int{1: 0, 2: 1, 16: 1, 17: 2, 120: 2, 256: 2, 257: 3, 3000: 3} {
		topology := NewTopology(positionCount)
		for source := 0; source < positionCount; source += 1 + positionCount/50 {
			neighbors := map[int]bool{}
			for target := range positionCount {
				verdict, position := Record{Edge: wire.EdgeID(target)}, source
				neighbors[topology.FindNextPosition(source, &verdict)] = true
				for range maxHopCount {
					position = topology.FindNextPosition(position, &verdict)
				}
				if position != target {
					t.Fatalf("among %d positions, %d hops from %d to %d end at %d", positionCount, maxHopCount, source, target, position)
				}
			}
			if delete(neighbors, source); len(neighbors) > MaxDegree {
				t.Fatalf("among %d positions, %d has %d neighbors", positionCount, source, len(neighbors))
			}
		}
	}
}

func TestUncertainClocksShortenAnInterval(t *testing.T) {
	sent := Message{EarliestTime: 1000 * time.Second, LatestTime: 1003 * time.Second, Records: []Record{newRecord(1, 2, 3, 10, 58)}}
	var received Message
	if err := received.Parse(sent.Append(nil, time.Minute)); err != nil || !slices.Equal(received.Records, []Record{newRecord(1, 2, 3, 953, 998)}) {
		t.Errorf("got %v and the error %v", received.Records, err)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add((&Message{Records: []Record{newRecord(1, 2, 1, 10, 58), newRecord(2, 2, 1, 20, 58)}}).Append(nil, time.Minute))
	f.Fuzz(func(t *testing.T, data []byte) {
		var message Message
		if message.Parse(data) == nil && len(FindExcess(message.Records)) > max(len(message.Records)-1, 0) {
			t.Error("every session is excess")
		}
	})
}

func TestParseStreamAgreesWithParse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := Message{ClockID: 1, Edge: 2, LatestTime: time.Hour, EarliestTime: time.Hour}
		for index, length := range rapid.SliceOfN(rapid.IntRange(1, 96), 0, 200).Draw(t, "subject lengths") {
			sent.Records = append(sent.Records, newRecord(index, 2, 1, index, 300))
			sent.Records[index].Subject = strings.Repeat("s", length)
		}
		data := sent.Append(nil, time.Hour)
		var message Message
		var actual []Record
		parseStream := func(data []byte) error {
			return message.ParseStream(bufio.NewReaderSize(iotest.HalfReader(bytes.NewReader(data)), 1100), func(batch *Message) { actual = append(actual, batch.Records...) })
		}
		if err := parseStream(data); err != nil || message.Edge != sent.Edge || message.Parse(data) != nil || !slices.Equal(actual, message.Records) || len(actual) != len(sent.Records) {
			t.Fatalf("got %v and the error %v, expected %v", actual, err, sent.Records)
		}
		if length := rapid.IntRange(0, len(data)-1).Draw(t, "truncated length"); parseStream(data[:length]) == nil {
			t.Fatalf("%d of %d bytes give no error", length, len(data))
		}
	})
}

// A node of another release would take the fields of a changed encoding for others.
func TestEncodingChangesOnlyWithItsPath(t *testing.T) {
	message := Message{Records: []Record{{Subject: "a", Limit: 1, Count: 2, Seniority: 3 * time.Millisecond}}}
	_, record, _ := strings.Cut(string(message.Append(nil, 0)), "a")
	if expected := strings.Repeat("\x00", 16) + "\x01\x02\x00\x00\x03"; record != expected || Path != "/v2/session-counts" {
		t.Errorf("%s has the record %q after its subject, expected %q in version 2", Path, record, expected)
	}
}
