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
