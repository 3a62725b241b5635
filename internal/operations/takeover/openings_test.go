package takeover

import (
	"bytes"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/operations/takeover/dataplane"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// The client's sequence numbers wrap within its first bytes.
const testClientSequence, testServerSequence uint32 = 1<<32 - 100, 5000

var (
	testServer, testClient = netip.MustParseAddrPort("192.0.2.1:443"), netip.MustParseAddrPort("198.51.100.1:40000")
	unansweredConnection   = dataplane.Connection{Server: testServer.Addr(), Client: testClient, ServerSequence: testServerSequence}
)

func buildHeader(options ...byte) []byte {
	header := append(make([]byte, tcprepair.HeaderLength), options...)
	header[12] = byte(len(header) / 4 << 4)
	return header
}

func (t *openingTable) addSYN() {
	t.addPacket(&dataplane.Packet{
		Segment: tcprepair.Segment{Server: testServer, Client: testClient, Sequence: testClientSequence - 1, Flags: tcprepair.FlagSYN},
		Header:  buildHeader(2, 4, 5, 0, 1, 3, 3, 6),
	})
}

func (t *openingTable) addSYNACK() {
	t.addPacket(&dataplane.Packet{
		Segment: tcprepair.Segment{
			Server: testClient, Client: testServer, Sequence: testServerSequence - 1, Acknowledgment: testClientSequence, Flags: tcprepair.FlagSYN | tcprepair.FlagACK,
		},
		Header: buildHeader(1, 3, 3, 9, 1, 1, 4, 2),
	})
}

func (t *openingTable) addData(offset int, data []byte) {
	t.addPacket(&dataplane.Packet{
		Segment: tcprepair.Segment{Server: testServer, Client: testClient, Sequence: testClientSequence + uint32(offset), Flags: tcprepair.FlagACK}, Payload: data,
	})
}

func (t *openingTable) addAcknowledgment(length int) {
	t.addPacket(&dataplane.Packet{Segment: tcprepair.Segment{
		Server: testClient, Client: testServer, Sequence: testServerSequence, Acknowledgment: testClientSequence + uint32(length), Flags: tcprepair.FlagACK,
	}})
}

func TestOpeningReachesAnotherServerDespiteReordering(t *testing.T) {
	hello, replica, server := bytes.Repeat([]byte("0123456"), 400), newOpeningTable(), newOpeningTable()
	replica.addSYN()
	replica.addSYNACK()
	replica.addData(1280, hello[1280:])
	replica.addSYN()
	if found, _ := replica.findOpening(unansweredConnection); len(found.assembleInput()) > 0 {
		t.Fatal("the input includes bytes after a hole")
	}
	replica.addData(0, hello[:1280])
	replica.addData(0, hello[:1500])
	replica.addData(len(hello), make([]byte, dataplane.MaxOpeningLength))
	found, _ := replica.findOpening(unansweredConnection)
	payloads := found.encodeDatagrams()
	for index := range 4 * len(payloads) {
		server.addDatagram(payloads[len(payloads)-1-index%len(payloads)])
	}
	found, isUnanswered := server.findOpening(unansweredConnection)
	if !isUnanswered || found.ClientSequence != testClientSequence || !bytes.Equal(found.assembleInput(), hello) {
		t.Errorf("got %t, %+v and %d of %d bytes", isUnanswered, found.Connection, len(found.assembleInput()), len(hello))
	}
	if expected := (tcprepair.Parameters{MSS: 1280, Options: 6, WindowScales: 9<<4 | 6}); found.parameters != expected {
		t.Errorf("got %+v, expected %+v", found.parameters, expected)
	}
}

func TestOpeningNeedsTheSYNACKAndNoLaterByteOfTheServer(t *testing.T) {
	table := newOpeningTable()
	table.addSYN()
	if _, isUnanswered := table.findOpening(dataplane.Connection{Server: testServer.Addr(), Client: testClient}); isUnanswered {
		t.Error("a client that has not proven its address would get a handshake")
	}
	table.addSYNACK()
	answered := unansweredConnection
	answered.ServerSequence++
	if _, isUnanswered := table.findOpening(answered); isUnanswered {
		t.Error("a client with a byte of the former machine would get another handshake")
	}
}

func TestOpeningWithALostCopyIsIncomplete(t *testing.T) {
	table, sequence := newOpeningTable(), testClientSequence
	table.addSYN()
	table.addSYNACK()
	table.addData(0, make([]byte, 1280))
	table.addAcknowledgment(2000)
	if found, _ := table.findOpening(unansweredConnection); !found.canRecoverInputBefore(sequence+1280) || found.canRecoverInputBefore(sequence+1281) {
		t.Error("expected exactly the 1280 copied bytes to be known")
	}
}

func TestOpeningNeedsACopyOfOnlyTheAcknowledgedBytes(t *testing.T) {
	const helloLength = 2000
	for _, testCase := range []struct {
		copiedLength        int
		acknowledgedLengths []int
		expected            bool
	}{
		{0, nil, true}, {1500, nil, true}, {1500, []int{1500}, true}, {helloLength, []int{helloLength}, true},
		{0, []int{1}, false}, {1500, []int{helloLength, 1500}, false}, {1500, []int{1 << 16}, false},
	} {
		replica := newOpeningTable()
		replica.addSYN()
		replica.addSYNACK()
		replica.addData(0, make([]byte, testCase.copiedLength))
		for _, length := range testCase.acknowledgedLengths {
			replica.addAcknowledgment(length)
		}
		replica.addSYNACK()
		canRecoverInput := func(table *openingTable) bool {
			found, isUnanswered := table.findOpening(unansweredConnection)
			return isUnanswered && found.canRecoverInputBefore(found.ClientSequence+helloLength)
		}
		found, _ := replica.findOpening(unansweredConnection)
		payloads := found.encodeDatagrams()
		// The last iteration loses no datagram.
		for lostIndex := range len(payloads) + 1 {
			server := newOpeningTable()
			for index, payload := range payloads {
				if index != lostIndex {
					server.addDatagram(payload)
				}
			}
			shared, _ := server.findOpening(unansweredConnection)
			if len(shared.assembleInput()) < int(found.acknowledgedLength) && canRecoverInput(server) {
				t.Errorf("%+v: without datagram %d, the server would wait for acknowledged bytes", testCase, lostIndex)
			}
			if lostIndex == len(payloads) && (canRecoverInput(replica) != testCase.expected || canRecoverInput(server) != testCase.expected) {
				t.Errorf("%+v: got %t on the replica and %t on another server", testCase, canRecoverInput(replica), canRecoverInput(server))
			}
		}
	}
}

func TestOpeningDoesNotOutlastTheKernelsCopies(t *testing.T) {
	for delay := time.Duration(0); delay < dataplane.OpeningLifetime; delay += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			replica := newOpeningTable()
			replica.findOpening(unansweredConnection) // It starts the table's first generation.
			time.Sleep(delay)
			replica.addSYN()
			replica.addSYNACK()
			time.Sleep(2*time.Second - time.Millisecond)
			if _, isKnown := replica.findOpening(unansweredConnection); !isKnown {
				t.Errorf("an opening at %v has expired within 2 s", delay)
			}
			time.Sleep(dataplane.OpeningLifetime - 2*time.Second + time.Millisecond)
			if _, isKnown := replica.findOpening(unansweredConnection); isKnown {
				t.Errorf("an opening at %v is known after %v, when its acknowledgments are no longer copied", delay, dataplane.OpeningLifetime)
			}
		})
	}
}

func TestRenewedOpeningDoesNotOutlastTheKernelsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partLength = 1000
		replica := newOpeningTable()
		replica.addSYN()
		replica.addSYNACK()
		time.Sleep(dataplane.OpeningLifetime / 2)
		replica.addData(0, make([]byte, partLength))
		replica.addAcknowledgment(partLength)
		for range 2 {
			replica.findOpening(unansweredConnection) // Other connections rotate the table.
			time.Sleep(dataplane.OpeningLifetime / 4)
		}
		testutil.ExpectFailure(t, "renewed-opening-outlasts-copies", "would wait", func() error {
			if found, isKnown := replica.findOpening(unansweredConnection); isKnown && found.canRecoverInputBefore(found.ClientSequence+2*partLength) {
				return errors.New("a successor would wait for bytes that the kernel may have acknowledged without a copy")
			}
			return nil
		})
	})
}
