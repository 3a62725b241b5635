package resumption

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestHeaderEncodingCoversEveryField(t *testing.T) {
	var header responseHeader
	expected := make([]byte, binary.Size(header))
	for index := range expected {
		expected[index] = byte(index + 1)
	}
	testutil.RequireValue(binary.Decode(expected, binary.BigEndian, &header))
	if actual := header.appendFields(nil); !bytes.Equal(actual, expected) {
		t.Errorf("appendFields returned %x, expected %x", actual, expected)
	}
}
