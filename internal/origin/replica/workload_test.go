package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	uploadInterval = 100 * time.Millisecond
	uploadTimeout  = 2 * time.Second
	// longOutageDuration is the longest fault.
	longOutageDuration = 12 * time.Second
)

func newEntry(publisherID, sequence uint64) upload.Entry {
	digest := media.ComputeDigest(fmt.Appendf(nil, "%d/%d", publisherID, sequence))
	return upload.Entry{
		Channel: channelName, Sequence: sequence, PublisherID: publisherID, Duration: uploadInterval, TargetDuration: uploadInterval,
		Renditions: []media.Rendition{{Bitrate: 1, Length: 1, Digest: digest}},
	}
}

// publisher uploads its next sequence number to a random replica every uploadInterval, whatever is in flight.
type publisher struct {
	*simulation
	id        uint64
	known     upload.ChannelStatus
	isStopped bool
	// onlyTarget, unless nil, is the only machine that the publisher reaches.
	onlyTarget *machine
}

func (s *simulation) startPublisher(id uint64) *publisher {
	p := &publisher{simulation: s, id: id}
	p.uploadNext()
	return p
}

func (p *publisher) uploadNext() {
	if p.isStopped {
		return
	}
	if target := cmp.Or(p.onlyTarget, p.drawMachine()).process; target != nil {
		entry := newEntry(p.id, p.known.LastSequence+1)
		entry.Known = p.known
		target.uploadEntry(entry, uploadTimeout, func(result upload.Result) {
			if result.LastSequence > p.known.LastSequence || result.TimelineID != p.known.TimelineID || result.LogID != p.known.LogID {
				p.known = result.ChannelStatus
			}
		})
	}
	p.scheduleEvent(p.drawDuration(2*uploadInterval), p.uploadNext)
}

// faultInjector starts random faults. At most one disk is lost at a time; nothing else is limited.
type faultInjector struct {
	*simulation
	publishers   []*publisher
	meanInterval time.Duration
	backups      [replica.Count][]simulatedDisk
	foreignDisks []simulatedDisk
	// hasOperator adds `spillway recover` and the restore of all disks.
	hasOperator bool
	isStopped   bool
	counts      map[string]int
}

func (f *faultInjector) injectNext() {
	if f.isStopped {
		return
	}
	target := f.drawMachine()
	if leader := f.findLeader(); leader != nil && f.drawEvent(0.3) {
		target = leader
	}
	f.backups[target.id-1] = append(f.backups[target.id-1], target.disk.clone())
	// Short faults overlap messages in flight; long ones outlast every timeout.
	duration := f.drawDuration([]time.Duration{5 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}[f.random.IntN(3)])
	faults := []func(*machine, time.Duration){
		f.restartMachine, f.loseDisk, f.loseDisk, f.loseDisk, f.cutPower, f.pauseMachine, f.blockLink, f.isolateMachine,
		f.corruptFile, f.fillDisk, f.stallDisk, f.stopMachine, f.startLongOutage, f.loseSpool,
	}
	if f.hasOperator {
		faults = append(faults, f.abandonMachine, f.abandonMachine, f.abandonMachine, f.loseTakeover, f.runRecover, f.restoreAllDisks)
	}
	faults[f.random.IntN(len(faults))](target, duration)
	f.scheduleEvent(f.drawDuration(2*f.meanInterval), f.injectNext)
}

func (f *faultInjector) restartMachine(target *machine, duration time.Duration) {
	if target.isRunning() {
		f.counts["restart"]++
		target.crashProcess()
		f.scheduleEvent(duration, target.startProcess)
	}
}

// stopMachine is a planned restart.
func (f *faultInjector) stopMachine(target *machine, duration time.Duration) {
	if process := target.process; process != nil {
		process.runInput(process.replica.PrepareStop)
		process.scheduleInput(f.drawDuration(time.Second), func() { f.restartMachine(target, duration) })
	}
}

// startLongOutage keeps a replica dead or cut off for long enough that other faults hit the two that remain.
func (f *faultInjector) startLongOutage(target *machine, _ time.Duration) {
	duration := f.drawDuration(longOutageDuration)
	if f.drawEvent(0.5) {
		f.restartMachine(target, duration)
	} else {
		f.isolateMachine(target, duration/2)
	}
}

func (f *faultInjector) loseDisk(target *machine, duration time.Duration) {
	kind := f.random.IntN(5)
	if f.hasAnyLostDisk(target, kind != 0) || !target.isRunning() {
		return
	}
	f.restartMachine(target, duration)
	backups := f.backups[target.id-1]
	if len(backups) == 0 {
		backups = []simulatedDisk{newSimulatedDisk()}
	}
	disk := backups[max(0, len(backups)-1-f.random.IntN(4))].clone()
	switch {
	// A foreign log beside one that has never committed anything is ambiguous, and waits for an operator.
	case kind == 4 && f.hasSavedEverywhere():
		f.counts["foreign disk"]++
		disk = f.foreignDisks[f.random.IntN(len(f.foreignDisks))].clone()
	case kind == 3:
		f.counts["disk of another replica"]++
		disk = f.getMachine(target.id%replica.Count + 1).disk.clone()
	case kind == 0:
		f.counts["wipe"]++
		disk = newSimulatedDisk()
	case kind == 1:
		f.counts["corrupt log"]++
		disk.records = disk.records[:f.random.IntN(len(disk.records)+1)]
	default:
		f.counts["rollback"]++
	}
	// A corrupt file that returns with a backup would be a second fault.
	for digest, isIntact := range disk.files {
		if !isIntact {
			delete(disk.files, digest)
		}
	}
	target.replaceDisk(disk)
}

func (f *faultInjector) hasSavedEverywhere() bool {
	return len(f.checker.visible) > 0 && !slices.ContainsFunc(f.machines[:], func(m *machine) bool {
		return !hasEntry(m.disk.records, 1, f.checker.visible[0].digest)
	})
}

func (f *faultInjector) cutPower(_ *machine, duration time.Duration) {
	f.counts["power loss"]++
	for _, machine := range f.machines {
		f.restartMachine(machine, f.drawDuration(duration))
	}
}

func (f *faultInjector) pauseMachine(target *machine, duration time.Duration) {
	if process := target.process; process != nil {
		f.counts["pause"]++
		process.isPaused = true
		f.scheduleEvent(duration, process.resumeInputs)
	}
}

func (f *faultInjector) blockLink(target *machine, duration time.Duration) {
	f.counts["one-way partition"]++
	isBlocked := &f.isBlocked[target.id-1][f.drawMachine().id-1]
	*isBlocked = true
	f.scheduleEvent(2*duration, func() { *isBlocked = false })
}

func (f *faultInjector) isolateMachine(target *machine, duration time.Duration) {
	f.counts["isolation"]++
	f.setIsolated(target, true)
	if cutOff := f.drawPublisher(); f.drawEvent(0.7) {
		// The other publisher can take over meanwhile.
		cutOff.onlyTarget = target
		f.scheduleEvent(2*duration, func() { cutOff.onlyTarget = nil })
	}
	f.scheduleEvent(2*duration, func() { f.setIsolated(target, false) })
}

// corruptFile damages a saved segment that has three copies.
func (f *faultInjector) corruptFile(target *machine, _ time.Duration) {
	if f.checker.lastAcknowledgedSequence == 0 {
		return
	}
	digest := f.checker.visible[f.random.Uint64N(f.checker.lastAcknowledgedSequence)].digest
	for _, machine := range f.machines {
		if !machine.disk.files[digest] || !machine.isRunning() || !machine.process.replica.HasFile(digest) {
			return
		}
	}
	f.counts["corrupt file"]++
	target.disk.files[digest] = false
}

func (f *faultInjector) fillDisk(target *machine, duration time.Duration) {
	f.counts["full disk"]++
	target.isDiskFull = true
	f.scheduleEvent(duration, func() { target.isDiskFull = false })
}

func (f *faultInjector) stallDisk(target *machine, duration time.Duration) {
	f.counts["stalled disk"]++
	target.diskResumeTime = max(target.diskResumeTime, f.now+2*duration)
}

func (f *faultInjector) drawPublisher() *publisher {
	return f.publishers[f.random.IntN(len(f.publishers))]
}

func (f *faultInjector) loseSpool(*machine, time.Duration) {
	f.counts["lost spool"]++
	f.drawPublisher().known = upload.ChannelStatus{}
}
