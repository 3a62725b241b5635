package dataplane

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var testAddress = netip.MustParseAddrPort("198.18.0.101:443")

func createMachine(t *testing.T) (router *lan.Namespace, machine *lan.Machine) {
	router, err := lan.NewNamespace()
	if err == nil {
		t.Cleanup(func() { router.Close() })
		err = router.CallInside(CheckKernel)
	}
	if err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	network := testutil.RequireValue(lan.NewNetwork(router, lan.InterfaceName, netip.MustParsePrefix("198.18.0.99/24")))
	t.Cleanup(func() { network.Close() })
	return router, testutil.RequireValue(network.AddMachine(netip.MustParsePrefix("198.18.0.1/24")))
}

// callWithBinding calls function inside machine, with a Binding of testAddress in state.
func callWithBinding(machine *lan.Machine, state State, function func() error) error {
	return machine.CallInside(func() error {
		binding := testutil.RequireValue(NewBinding(testutil.RequireValue(ReadInterfaces(lan.InterfaceName)).Link, "edge-1", testAddress, true))
		return errors.Join(binding.SetState(state), function(), binding.Close())
	})
}

func TestOnlyTheHolderAnswersARPAfterAFlushOfTheRules(t *testing.T) {
	for _, state := range []State{{}, {Expiry: time.Now().Add(time.Hour)}, {IsHolder: true, Expiry: time.Now().Add(time.Hour)}} {
		router, machine := createMachine(t)
		testutil.RequireSuccess(t, machine.WriteSettings(map[string]string{"ipv4/conf/all/arp_ignore": "0", "ipv4/conf/" + lan.InterfaceName + "/arp_ignore": "0"}))
		testutil.RequireSuccess(t, callWithBinding(machine, state, func() error {
			var batch nftables.Conn
			batch.FlushRuleset()
			if err := batch.Flush(); err != nil {
				return err
			}
			// The machine answers its own address after it has processed the request for the service address.
			ownAddress, replyCounts := netip.MustParseAddr("198.18.0.1"), map[netip.Addr]int{}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := router.WatchHolders(ctx, []netip.Addr{testAddress.Addr(), ownAddress}, func(reply lan.HolderReply) {
				if replyCounts[reply.Address]++; replyCounts[ownAddress] == 10 {
					cancel()
				}
			})
			if replyCounts[ownAddress] < 10 || (replyCounts[testAddress.Addr()] > 0) != state.IsHolder {
				t.Errorf("with IsHolder %t, the numbers of ARP replies are %v", state.IsHolder, replyCounts)
			}
			return err
		}))
	}
}

func TestSavedRulesetLoadsAgain(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		testutil.SkipOutsideCI(t, err.Error())
	}
	_, machine := createMachine(t)
	testutil.ExpectFailure(t, "nft-refuses-saved-ruleset", `nft -f: .*Error: `, func() error {
		return callWithBinding(machine, State{IsHolder: true, Expiry: time.Now().Add(time.Hour)}, func() error {
			ruleset, err := exec.Command("nft", "list", "ruleset").Output()
			if err != nil {
				return err
			}
			command := exec.Command("nft", "--check", "-f", "-")
			command.Stdin = bytes.NewReader(append([]byte("flush ruleset\n"), ruleset...))
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("nft -f: %w: %.200q", err, output)
			}
			return nil
		})
	})
}
