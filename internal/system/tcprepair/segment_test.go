package tcprepair

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

var testServer, testClient = netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("198.51.100.7:50000")

// buildAcknowledgment returns a client's segment with the SACK blocks between each two of edges.
func buildAcknowledgment(acknowledgment uint32, edges ...uint32) []byte {
	options := []byte{unix.TCPOPT_NOP, unix.TCPOPT_NOP, unix.TCPOPT_SACK, byte(2 + 4*len(edges))}
	options, _ = binary.Append(options, binary.BigEndian, edges)
	data, _ := binary.Append(nil, binary.BigEndian, &header{
		SourcePort: testClient.Port(), DestinationPort: testServer.Port(), Acknowledgment: acknowledgment, DataOffset: uint8(HeaderLength+len(options)) / 4 << 4,
	})
	return append(data, options...)
}

func TestParseSegmentFindsTheFirstHoleAndTheAnswerToAProbe(t *testing.T) {
	const wrapping = 1<<32 - 100
	for name, test := range map[string]struct {
		data               []byte
		expectedHoleLength uint32
		answersProbe       bool
	}{
		"no block":            {buildAcknowledgment(5000), 0, false},
		"probe":               {buildAcknowledgment(5000, 998, 1000), 0, true},
		"other duplicate":     {buildAcknowledgment(5000, 1000, 2000), 0, false},
		"probe and two holes": {buildAcknowledgment(5000, 4998, 5000, 9000, 9500, 6000, 7000), 1000, true},
		"wrap":                {buildAcknowledgment(wrapping, 400, 900), 500, false},
		"truncated option":    {buildAcknowledgment(5000, 6000, 7000)[:HeaderLength+8], 0, false},
	} {
		segment, isValid := ParseSegment(testClient.Addr(), testServer.Addr(), test.data)
		if !isValid || segment.Client != testClient || segment.Server != testServer || segment.HoleLength != test.expectedHoleLength || segment.AnswersProbe != test.answersProbe {
			t.Errorf("%s: got %+v", name, segment)
		}
	}
}

func FuzzReplyToAnySegment(f *testing.F) {
	f.Add(buildAcknowledgment(5000, 6000, 7000), []byte("odd"))
	f.Add((&Segment{HasTimestamps: true, Timestamp: 1, TimestampEcho: 2}).BuildProbe(), []byte{})
	f.Fuzz(func(t *testing.T, packet, data []byte) {
		segment, isValid := ParseSegment(testClient.Addr(), testServer.Addr(), packet)
		if !isValid || len(data) > 9000 {
			return
		}
		reply := segment.BuildData(7, data)
		parsed, _ := ParseSegment(testServer.Addr(), testClient.Addr(), reply)
		if parsed.Server != segment.Client || parsed.Sequence != segment.Acknowledgment+7 || parsed.Acknowledgment != segment.Sequence || parsed.Timestamp != segment.TimestampEcho {
			t.Errorf("the reply to %+v is %+v", segment, parsed)
		}
		pseudoHeader := slices.Concat(testServer.Addr().AsSlice(), testClient.Addr().AsSlice(), []byte{0, unix.IPPROTO_TCP, byte(len(reply) >> 8), byte(len(reply))})
		if sum := computeChecksum(append(pseudoHeader, reply...)); sum != 0 {
			t.Errorf("the reply has the checksum remainder %#x", sum)
		}
	})
}
