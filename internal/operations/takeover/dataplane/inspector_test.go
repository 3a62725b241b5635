package dataplane

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestInspectorFindsEachChangeOfABinding(t *testing.T) {
	_, machine := createMachine(t)
	for _, state := range []State{{}, {IsHolder: true, Expiry: time.Now().Add(time.Hour), Replicas: []HardwareAddress{{2, 1}}}} {
		testutil.RequireSuccess(t, machine.CallInside(func() error { return checkRepairs(state) }))
	}
}

func checkRepairs(state State) (err error) {
	readInterfaces := func() *Interfaces { return testutil.RequireValue(ReadInterfaces(lan.InterfaceName)) }
	address, inspector := testAddress, testutil.RequireValue(OpenInspector())
	defer inspector.Close()
	binding := testutil.RequireValue(NewBinding(readInterfaces().Link, "edge-1", address, true))
	defer binding.Close()
	changeRules := func(change func(*nftables.Conn)) error {
		var batch nftables.Conn
		change(&batch)
		return batch.Flush()
	}
	for index, test := range []struct {
		expected Drift
		change   func() error
	}{
		{DriftNone, func() error { return binding.SetState(state) }},
		{DriftAddress, func() error { return setAddress(loopbackIndex, address.Addr(), false) }},
		{DriftAddress, func() error { return setAddress(binding.link.Index, address.Addr(), !state.IsHolder) }},
		{DriftRules, func() error { return changeRules((*nftables.Conn).FlushRuleset) }},
		{DriftRules, func() error { return changeRules(func(batch *nftables.Conn) { batch.FlushTable(binding.table) }) }},
		{DriftRules, func() error {
			device := testutil.RequireValue(netlink.LinkByName(lan.InterfaceName))
			return netlink.LinkSetHardwareAddr(device, net.HardwareAddr{2, 0, 0, 0, 0, device.Attrs().HardwareAddr[5] + 1})
		}},
	} {
		changeErr := test.change()
		drift, driftErr := inspector.FindDrift(readInterfaces(), binding.GetExpectation())
		if drift == DriftRules {
			err = errors.Join(err, binding.RestoreTable(readInterfaces().Link))
		} else {
			err = errors.Join(err, binding.RestoreAddresses())
		}
		remaining, remainingErr := inspector.FindDrift(readInterfaces(), binding.GetExpectation())
		if err = errors.Join(err, changeErr, driftErr, remainingErr); drift != test.expected || remaining != DriftNone {
			err = errors.Join(err, fmt.Errorf("change %d with IsHolder %t: got the drift %q and after the repair %q, expected %q", index, state.IsHolder, drift, remaining, test.expected))
		}
	}
	return err
}
