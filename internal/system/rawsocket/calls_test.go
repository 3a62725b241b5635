package rawsocket

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// The small send buffer makes the kernel take many messages only in part.
func TestBurstsArriveIntactThroughPartialWrites(t *testing.T) {
	expected := make([]byte, 1<<20)
	rand.Read(expected)
	for _, test := range []struct{ burstLength, openLength int }{{0, 0}, {100, 99}, {2896, 0}, {59_368, 1000}, {len(expected) + 1, 0}} {
		server, client := openStream(t)
		socket := server.(*stream).socket
		if !SetOption(socket, unix.SOL_SOCKET, unix.SO_SNDBUF, 70_000) || !SetOption(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 5000) {
			t.Fatal("the kernel has refused an option")
		}
		results := make(chan []byte)
		go func() { results <- testutil.RequireValue(io.ReadAll(client)) }()
		length, err := WriteBursts(socket, expected, test.burstLength, test.openLength)
		_ = server.Close()
		if received := <-results; err != nil || length != len(expected) || !bytes.Equal(received, expected) {
			t.Errorf("%+v: wrote %d bytes with error %v, and %d arrived, expected the same %d", test, length, err, len(received), len(expected))
		}
	}
}

func TestCallsOnAClosedSocketFail(t *testing.T) {
	server, _ := openStream(t)
	socket := server.(*stream).socket
	if GetTCPInfo(socket).Snd_mss == 0 || WaitUntilWritable(socket) != nil || !SetCongestionControl(socket, "reno") || SetCongestionControl(socket, "") {
		t.Error("a call on the open socket has the wrong result")
	}
	_ = server.Close()
	_, err := WriteBursts(socket, []byte{1}, 0, 0)
	if err == nil || GetTCPInfo(socket) != (unix.TCPInfo{}) || WaitUntilWritable(socket) == nil || SetCongestionControl(socket, "reno") {
		t.Error("a call on the closed socket has succeeded")
	}
}
