package replica_test

import (
	"errors"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
)

func (s *simulation) getWallTime() time.Time { return time.Unix(1_800_000_000, 0).Add(s.now) }

func (m *machine) listPeers() []*machine {
	return []*machine{m.getMachine(m.id%replica.Count + 1), m.getMachine((m.id+1)%replica.Count + 1)}
}

// recoverWithout is one of the two requests of `spillway recover`. Only with acceptsLoss, and with a lost disk, may it lose a segment.
func (p *process) recoverWithout(absent *machine, acceptsLoss bool) (err error) {
	p.runInput(func() {
		if err = p.replica.RecoverWithout(absent.id, acceptsLoss, p.getWallTime()); err != nil {
			return
		}
		if acceptsLoss && slices.ContainsFunc(absent.listPeers(), func(m *machine) bool { return m.hasLostDisk }) {
			p.checker.allowLoss()
			if absent.isRunning() {
				absent.process.isCutOffFromClients = true
			}
		}
		// A survivor that was itself given up can bring its branch back. That may archive the absent disk, but must lose no segment.
		if acceptsLoss && slices.ContainsFunc(absent.listPeers(), func(m *machine) bool { return m.hasLostDisk || m.mayHaveOtherBranch }) {
			absent.mayHaveOtherBranch = true
		}
	})
	return err
}

// recoverWithout is the whole command.
func (s *simulation) recoverWithout(absent *machine, acceptsLoss bool) error {
	peers := absent.listPeers()
	return errors.Join(peers[0].process.recoverWithout(absent, acceptsLoss), peers[1].process.recoverWithout(absent, acceptsLoss))
}

// abandonMachine causes one of the waits of docs/reference/origin.md, and has an operator try to end it.
func (f *faultInjector) abandonMachine(target *machine, duration time.Duration) {
	other, delay := target.listPeers()[f.random.IntN(2)], f.drawDuration(4*time.Second)
	if f.drawEvent(0.7) {
		f.isolateMachine(other, delay/2+f.drawDuration(100*time.Millisecond))
	}
	f.scheduleFault(delay, func() {
		f.startLongOutage(target, 0)
		second := target.listPeers()[f.random.IntN(2)]
		[]func(*machine, time.Duration){f.loseDisk, f.loseDisk, f.cutPower, f.pauseMachine}[f.random.IntN(4)](second, duration)
		for range 3 {
			f.scheduleFault(f.drawDuration(5*time.Second), func() { f.runRecover(target, 0) })
		}
	})
}

// loseTakeover cuts off the leader with the publisher that holds the lease, and loses the other two replicas after that lease has ended.
func (f *faultInjector) loseTakeover(_ *machine, duration time.Duration) {
	leader := f.findLeader()
	if leader == nil || !leader.isActive() || leader.process.replica.GetTimelines().Channels[channelName] == nil {
		return
	}
	f.counts["cut-off lease holder"]++
	holder := f.publishers[max(1, leader.process.replica.GetTimelines().Channels[channelName].PublisherID)-1]
	holder.onlyTarget = leader
	f.setIsolated(leader, true)
	f.scheduleEvent(2*time.Second+f.drawDuration(2*time.Second), func() {
		holder.onlyTarget = nil
		if f.setIsolated(leader, false); !f.isStopped {
			peers := leader.listPeers()
			f.restartMachine(peers[0], f.drawDuration(longOutageDuration))
			f.loseDisk(peers[1], duration)
			for range 3 {
				f.scheduleFault(f.drawDuration(5*time.Second), func() { f.runRecover(peers[0], 0) })
			}
		}
	})
}

// runRecover sends the command at any moment. Each of its requests may be late or lost.
func (f *faultInjector) runRecover(absent *machine, _ time.Duration) {
	acceptsLoss := f.drawEvent(0.5)
	for _, receiver := range absent.listPeers() {
		f.scheduleFault(f.drawDuration(2*f.conditions.maxDelay), func() {
			process := receiver.process
			if process == nil || process.isPaused || f.drawEvent(f.conditions.lossRate) {
				return
			}
			suspendedID := process.replica.GetStatus().SuspendedID
			switch err := process.recoverWithout(absent, acceptsLoss); {
			case errors.Is(err, replica.ErrMayLoseSegments):
				f.counts["recover that needs --accept-loss"]++
			case err == nil:
				f.counts["recover"]++
				// The absent replica misses the end of that suspension, so the manual counts its disk as lost.
				absent.hasStaleSuspension = absent.hasStaleSuspension || suspendedID != 0 && suspendedID != absent.id
			}
		})
	}
}

// restoreAllDisks takes a backup of all disks, and restores it later.
func (f *faultInjector) restoreAllDisks(_ *machine, duration time.Duration) {
	if f.hasAnyLostDisk(nil, true) {
		return
	}
	var backups [replica.Count]simulatedDisk
	for index, machine := range f.machines {
		backups[index] = machine.disk.clone()
	}
	f.scheduleFault(f.drawDuration(5*time.Second), func() {
		f.counts["restore of all disks"]++
		f.cutPower(nil, duration)
		for index, machine := range f.machines {
			machine.disk, machine.hasLostDisk, f.backups[index] = backups[index], false, []simulatedDisk{backups[index].clone()}
		}
		f.checker.allowLoss()
		f.checker.allowTermReuse()
	})
}

func (f *faultInjector) scheduleFault(delay time.Duration, inject func()) {
	f.scheduleEvent(delay, func() {
		if !f.isStopped {
			inject()
		}
	})
}

// hasAnyLostDisk counts a stale suspension if it could take effect: in a running replica, or together with an old disk.
func (f *faultInjector) hasAnyLostDisk(except *machine, isNextDiskOld bool) bool {
	return slices.ContainsFunc(f.machines[:], func(m *machine) bool {
		return m != except && (m.hasLostDisk || m.mayHaveOtherBranch || m.hasStaleSuspension && (isNextDiskOld || m.isRunning() && m.process.hasRecovered))
	})
}
