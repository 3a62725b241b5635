package dataplane

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestResetOfAListenersBacklogIsWithheldOnlyForSuccessors(t *testing.T) {
	for _, testCase := range []struct {
		replicas        []HardwareAddress
		withholdsResets bool
		timeout         time.Duration
		expected        error
	}{
		{[]HardwareAddress{{2, 1}}, false, 10 * time.Second, syscall.ECONNRESET},
		{[]HardwareAddress{{2, 1}, {2, 2}}, true, 300 * time.Millisecond, os.ErrDeadlineExceeded},
	} {
		router, machine := createMachine(t)
		var listener net.Listener
		testutil.RequireSuccess(t, machine.CallInside(func() (err error) {
			binding := testutil.RequireValue(NewBinding(testutil.RequireValue(ReadInterfaces(lan.InterfaceName)).Link, "edge-1", testAddress, true))
			t.Cleanup(func() { testutil.RequireSuccess(t, machine.CallInside(binding.Close)) })
			listener, err = net.Listen("tcp", testAddress.String())
			state := State{IsHolder: true, Expiry: time.Now().Add(time.Hour), Replicas: []HardwareAddress{{2, 3}}, WithholdsBacklogResets: testCase.withholdsResets}
			err = errors.Join(err, binding.SetState(state))
			state.Replicas = testCase.replicas // A change of the replicas alone must keep the rule.
			return errors.Join(err, binding.SetState(state))
		}))
		var connection net.Conn
		testutil.RequireSuccess(t, router.CallInside(func() (err error) {
			connection, err = net.DialTimeout("tcp", testAddress.String(), time.Minute)
			return err
		}))
		testutil.RequireSuccess(t, errors.Join(listener.Close(), connection.SetDeadline(time.Now().Add(testCase.timeout))))
		_, err := connection.Read(make([]byte, 1))
		if connection.Close(); !errors.Is(err, testCase.expected) {
			t.Errorf("with WithholdsBacklogResets %t, got %v, expected %v", testCase.withholdsResets, err, testCase.expected)
		}
	}
}

func TestReplicaGetsTheAcknowledgmentOfAClientsFirstBytes(t *testing.T) {
	const helloLength = 100
	router, machine := createMachine(t)
	var replica *Link
	var mirrors *Capture
	testutil.RequireSuccess(t, router.CallInside(func() (err error) {
		replica = testutil.RequireValue(ReadInterfaces(lan.InterfaceName)).Link
		mirrors, err = replica.CaptureMirrors()
		return err
	}))
	defer mirrors.Close()
	defer time.AfterFunc(time.Minute, func() { mirrors.Close() }).Stop()
	state := State{IsHolder: true, Expiry: time.Now().Add(time.Hour), Replicas: []HardwareAddress{replica.HardwareAddress}}
	testutil.RequireSuccess(t, callWithBinding(machine, state, func() error {
		defer testutil.RequireValue(net.Listen("tcp", testAddress.String())).Close()
		var connection net.Conn
		if err := router.CallInside(func() (err error) {
			if connection, err = net.DialTimeout("tcp", testAddress.String(), time.Minute); err == nil {
				_, err = connection.Write(make([]byte, helloLength))
			}
			return err
		}); err != nil {
			return err
		}
		defer connection.Close()
		var firstSequence uint32
		err := errors.New("the replica got no copy of the server's acknowledgment")
		mirrors.ReadPackets(func(packet *Packet) {
			if packet.IsFromServer() {
				firstSequence = packet.Acknowledgment
			} else if packet.Client == testAddress && packet.Acknowledgment-firstSequence == helloLength {
				err = nil
				go mirrors.Close()
			}
		})
		return err
	}))
}
