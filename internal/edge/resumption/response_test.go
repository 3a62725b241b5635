package resumption

import (
	"bytes"
	"encoding/binary"
	"testing"
	"testing/iotest"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestHeaderEncodingCoversEveryField(t *testing.T) {
	var header responseHeader
	expected := make([]byte, binary.Size(header))
	for index := range expected {
		expected[index] = byte(index + 1)
	}
	testutil.RequireValue(binary.Decode(expected, binary.BigEndian, &header))
	var parsed responseHeader
	if parsed.parseFields(expected[:headerLength]); parsed != header {
		t.Errorf("parseFields returned %+v, expected %+v", parsed, header)
	}
	if actual := header.appendFields(nil); !bytes.Equal(actual, expected) {
		t.Errorf("appendFields returned %x, expected %x", actual, expected)
	}
}

func TestFoundResponseIsUnchangedByTheNextFrameOfItsConnection(t *testing.T) {
	responses := newTable()
	var found []*response
	texts := []string{"first", "other", "a longer one", "last"}
	for index, text := range texts {
		header := responseHeader{Start: position{Sequence: uint32(10 * index)}, WireLength: 5}
		frame := appendFrame(nil, &header, func(data []byte) []byte { return append(data, text...) })
		for length := 1; length < len(frame); length++ {
			if responses.addFrames(bytes.NewReader(frame[:length])) == nil {
				t.Errorf("%d of a frame's %d bytes were accepted", length, len(frame))
			}
		}
		testutil.RequireSuccess(t, responses.addFrames(iotest.OneByteReader(bytes.NewReader(frame))))
		latest, _ := responses.findResponse(header.Start)
		found = append(found, latest)
	}
	for index, text := range texts {
		if found[index].Start.Sequence != uint32(10*index) || string(found[index].checkpoint) != text {
			t.Errorf("got %+v, expected the checkpoint %q", found[index], text)
		}
	}
}
