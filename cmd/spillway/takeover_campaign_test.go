package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/lan"
	"github.com/bolero-sports/spillway/internal/testutil"
)

var (
	takeoverRoundCount = flag.Int("takeover-rounds", 0, "run the long campaign with service addresses, which also judges time, for this many rounds")
	takeoverSeed       = flag.Uint64("takeover-seed", 1, "seed of that campaign")
)

// watchHolders fails the test if two machines answer one ARP request.
func (d *linkDeployment) watchHolders() (replyCount *atomic.Int64) {
	var addresses []netip.Addr
	for _, node := range d.config.ListNodes() {
		if node.HasServiceAddress() {
			addresses = append(addresses, node.ServiceAddresses.IPv4)
		}
	}
	senders, replyCount := map[lan.HolderReply]string{}, new(atomic.Int64)
	var group sync.WaitGroup
	d.t.Cleanup(group.Wait)
	group.Go(func() {
		if err := d.router.WatchHolders(d.t.Context(), addresses, func(reply lan.HolderReply) {
			request := lan.HolderReply{Address: reply.Address, RequestNumber: reply.RequestNumber}
			if other, isAnswered := senders[request]; isAnswered && other != reply.HardwareAddress && !d.t.Failed() {
				d.t.Errorf("both %s and %s hold %s", other, reply.HardwareAddress, reply.Address)
			}
			if senders[request] = reply.HardwareAddress; replyCount.Add(1)%100_000 == 0 {
				clear(senders)
			}
		}); err != nil {
			d.t.Error(err)
		}
	})
	return replyCount
}

// dropLeaseDatagrams makes a machine lose the UDP datagrams from the machines with senderNumbers. Viewers and ARP still reach it.
func (d *linkDeployment) dropLeaseDatagrams(number int, senderNumbers []int) (undo func()) {
	var batch nftables.Conn
	table := batch.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "partition"})
	chain := batch.AddChain(&nftables.Chain{Table: table, Name: "input", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter})
	for _, sender := range senderNumbers {
		batch.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{unix.IPPROTO_UDP}},
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: 12, Len: 4}, &expr.Cmp{Register: 1, Data: []byte{198, 18, 0, byte(sender)}},
			&expr.Verdict{Kind: expr.VerdictDrop},
		}})
	}
	testutil.RequireSuccess(d.t, d.machines[number].CallInside(batch.Flush))
	return func() {
		batch.DelTable(table)
		testutil.RequireSuccess(d.t, d.machines[number].CallInside(batch.Flush))
	}
}

// machineFaults holds functions that start a fault of one machine.
var machineFaults = map[string]func(d *linkDeployment, number int) (undo func()){
	"kill": func(d *linkDeployment, number int) func() {
		d.supervisors[number].Kill()
		return func() { d.startMachine(number) }
	},
	"pause": func(d *linkDeployment, number int) func() {
		d.signalMachine(number, syscall.SIGSTOP)
		return func() { d.signalMachine(number, syscall.SIGCONT) }
	},
	"dead link": func(d *linkDeployment, number int) func() {
		testutil.RequireSuccess(d.t, d.machines[number].SetConnected(false))
		return func() { testutil.RequireSuccess(d.t, d.machines[number].SetConnected(true)) }
	},
	"supervisor's pause": func(d *linkDeployment, number int) func() {
		testutil.RequireSuccess(d.t, d.supervisors[number].Signal(syscall.SIGSTOP))
		return func() { testutil.RequireSuccess(d.t, d.supervisors[number].Signal(syscall.SIGCONT)) }
	},
	"lost votes": func(d *linkDeployment, number int) func() { return d.dropLeaseDatagrams(number, []int{1, 2, 3, 4, 5}) },
	"edge's crash": func(d *linkDeployment, number int) func() {
		d.signalNode(fmt.Sprint("edge-", number), syscall.SIGKILL)
		return func() {}
	},
	"edge's hang": func(d *linkDeployment, number int) func() {
		d.signalNode(fmt.Sprint("edge-", number), syscall.SIGSTOP)
		return func() {}
	},
}

// runFaultRound fails one or two machines, which every viewer must survive, or cuts random paths, which may leave an address without a holder.
func (d *linkDeployment) runFaultRound(random *rand.Rand, isPartition bool) {
	var undoFunctions []func()
	numbers := []int{1, 2, 3, 4, 5}
	random.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	for index, number := range numbers {
		if isPartition {
			senders := slices.DeleteFunc(slices.Clone(numbers), func(int) bool { return index > 0 && random.IntN(3) > 0 })
			d.t.Logf("machine %d does not hear %v", number, senders)
			undoFunctions = append(undoFunctions, d.dropLeaseDatagrams(number, senders))
		} else if index <= random.IntN(2) {
			name := slices.Sorted(maps.Keys(machineFaults))[random.IntN(len(machineFaults))]
			d.t.Logf("%s: %s on machine %d", time.Now().Format("15:04:05.000"), name, number)
			undoFunctions = append(undoFunctions, machineFaults[name](d, number))
			time.Sleep(time.Duration(random.Int64N(int64(1500 * time.Millisecond))))
		}
	}
	time.Sleep(time.Duration(random.Int64N(int64(8 * time.Second))))
	for _, undo := range undoFunctions {
		undo()
		time.Sleep(time.Duration(random.Int64N(int64(500 * time.Millisecond))))
	}
}

func TestServiceAddressCampaign(t *testing.T) {
	const machineCount, resumeLimit = 5, 5 * time.Second
	d := startLinkDeployment(t, machineCount, 200)
	replyCount, random := d.watchHolders(), rand.New(rand.NewPCG(*takeoverSeed, 0))
	var viewers []*pinnedViewer
	for number := 1; number <= machineCount; number++ {
		viewers = append(viewers, d.startViewers(8, fmt.Sprint("edge-", number))...)
	}
	for round := range max(*takeoverRoundCount, 2) {
		isPartition := round%4 == 1
		d.runFaultRound(random, isPartition)
		d.waitUntilReady()
		errs, maxDelay := d.measureReloads(viewers)
		if *takeoverRoundCount > 0 && !isPartition {
			if err := findRefusal(errs); err != nil || maxDelay > resumeLimit {
				t.Errorf("round %d: the longest wait was %v; refusal: %v", round, maxDelay, err)
			}
		}
	}
	acquisitionCount := strings.Count(d.readFile("cluster.log"), "acquired service address")
	if t.Logf("%d ARP replies and %d acquisitions", replyCount.Load(), acquisitionCount); replyCount.Load() == 0 || acquisitionCount <= 2*(machineCount+3) {
		t.Error("the campaign has observed no takeover")
	}
}
