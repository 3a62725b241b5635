package dataplane

import (
	"io"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestEachRequestIsReadFromTheRingAcrossItsEnd(t *testing.T) {
	client, server, capture, _ := connectClient(t)
	sequences, result := make(chan uint32, 1<<16), make(chan error, 1)
	go func() {
		result <- capture.ReadConnections(time.Millisecond, func(connections []Connection) {
			for _, connection := range connections {
				if connection.Client.String() != client.LocalAddr().String() || connection.Server.String() != "198.18.0.1" {
					t.Errorf("got %+v, expected a connection from %s", connection, client.LocalAddr())
				}
				sequences <- connection.ClientSequence
			}
		})
	}()
	sendRequest := func() {
		testutil.RequireValue(io.WriteString(client, "x"))
		testutil.RequireValue(server.Read(make([]byte, 1)))
	}
	// The ring lacks the packets that precede its creation.
	testutil.WaitUntil(t, "the ring exists", func() bool {
		sendRequest()
		return len(sequences) > 0
	})
	nextSequence := <-sequences + 1
	// Each round waits for at least one block, and every fourth fills one. A retransmission repeats a sequence number.
	for round := range 2 * ringBlockCount {
		count := 1 + round%4/3*300
		for range count {
			sendRequest()
		}
		for endSequence := nextSequence + uint32(count); nextSequence != endSequence; {
			if distance := int32(<-sequences - nextSequence); distance > 0 {
				t.Fatalf("%d requests are missing in round %d", distance, round)
			} else if distance == 0 {
				nextSequence++
			}
		}
	}
	testutil.RequireSuccess(t, capture.Close())
	testutil.RequireSuccess(t, <-result)
}
