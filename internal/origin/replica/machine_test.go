package replica_test

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// simulatedDisk holds what survives a power loss.
type simulatedDisk struct {
	records []*replica.Record
	// files is false for a corrupt file.
	files map[media.Digest]bool
}

func newSimulatedDisk() simulatedDisk { return simulatedDisk{files: make(map[media.Digest]bool)} }

func (d *simulatedDisk) clone() simulatedDisk {
	return simulatedDisk{slices.Clone(d.records), maps.Clone(d.files)}
}

func (d *simulatedDisk) appendRecords(records []*replica.Record) {
	for _, record := range records {
		if record.GetSnapshot() != nil {
			d.records = nil
		}
		d.records = append(d.records, record)
	}
}

func (d *simulatedDisk) listDigests() []media.Digest {
	return slices.SortedFunc(maps.Keys(d.files), func(a, b media.Digest) int { return bytes.Compare(a[:], b[:]) })
}

type machine struct {
	*simulation
	id         uint64
	disk       simulatedDisk
	isDiskFull bool
	// clockOffset is the error of the machine's clock.
	clockOffset time.Duration
	// extraSyncDelay is added to every sync of the log, and extraFetchDelay to every successful fetch.
	extraSyncDelay, extraFetchDelay time.Duration
	// isLinkLossy delays the machine's messages by getRetransmissionDelay, and makes its fetches and those from it hang.
	isLinkLossy bool
	// diskResumeTime ends a stall of the disk. No write that starts before it finishes earlier.
	diskResumeTime time.Duration
	// process is nil while the machine is down.
	process *process
	// lastDiskLoss is the last time at which the machine's disk lost data, and hasLostDisk holds until it has recovered.
	lastDiskLoss time.Duration
	hasLostDisk  bool
	// These are set on a replica that was given up, and count as a lost disk until it is ready again.
	hasStaleSuspension, mayHaveOtherBranch bool
	// archives holds the disks that ArchiveDisk has preserved.
	archives []simulatedDisk
}

// process is one incarnation, and implements replica.Host.
type process struct {
	*machine
	replica      *replica.Replica
	isPaused     bool
	hasRecovered bool
	deferred     []func()
	unsynced     []*replica.Record
	fetches      []*fetch
	reads        []read

	lastPublishedSequence uint64
	// isCutOffFromClients holds from a lossy recovery without this replica until it has a quorum again.
	isCutOffFromClients bool
	// withheldEntries were published during that time. Clients see them when it ends.
	withheldEntries []*media.Entry
}

type fetch struct {
	peerID     uint64
	digest     media.Digest
	isFinished bool
}

func (m *machine) isRunning() bool { return m.process != nil }
func (m *machine) isActive() bool  { return m.isRunning() && m.process.replica.GetTimelines() != nil }

// isReady is the replica's own answer to a readiness check, except for the state of its disk.
func (m *machine) isReady() bool {
	if !m.isActive() {
		return false
	}
	status, readID := m.process.replica.GetStatus(), m.process.replica.GetConfirmedReadID()
	return status.SuspendedID != m.id && status.AbandonedID == 0 && readID != 0 && m.now-time.Duration(readID) <= 1500*time.Millisecond
}

func (m *machine) getStallDuration() time.Duration { return max(0, m.diskResumeTime-m.now) }

func (m *machine) startProcess() {
	p := &process{machine: m}
	config := replica.Config{
		ID: m.id, Retention: m.conditions.retention, CompactionLength: m.conditions.compactionLength,
		IgnoredSnapshotLength: measureSnapshotGrowth(), SuspensionDelay: m.conditions.suspensionDelay, Logger: slog.New(slog.DiscardHandler),
	}
	binary.BigEndian.PutUint64(config.Seed[:], m.random.Uint64())
	m.process = p
	p.replica = replica.New(config, replica.Disk{Records: m.disk.records, Digests: m.disk.listDigests()}, p)
	p.scheduleInput(m.drawDuration(replica.TickInterval), func() { p.runTick(0) })
}

// crashProcess is a power loss: any prefix of the unsynced records survives.
func (m *machine) crashProcess() {
	if p := m.process; p != nil && !m.conditions.skipsLogSync {
		m.disk.appendRecords(p.unsynced[:m.random.IntN(len(p.unsynced)+1)])
	}
	m.process = nil
}

// replaceDisk restarts nothing; the machine must be down.
func (m *machine) replaceDisk(disk simulatedDisk) {
	m.disk, m.lastDiskLoss, m.hasLostDisk = disk, m.now, true
}

func (p *process) resumeInputs() {
	p.isPaused = false
	for _, input := range p.deferred {
		p.scheduleInput(0, input)
	}
	p.deferred = nil
}

// scheduleInput runs input after delay, unless the process has stopped, and later if it is paused.
func (p *process) scheduleInput(delay time.Duration, input func()) {
	p.scheduleEvent(delay, func() { p.runInput(input) })
}

func (p *process) runInput(input func()) {
	switch {
	case p.process != p:
	case p.isPaused:
		p.deferred = append(p.deferred, input)
	default:
		input()
		p.hasLostDisk = p.hasLostDisk && !p.isActive()
		p.checker.checkProcess(p)
	}
}

func (p *process) runTick(tick int) {
	p.replica.SetDiskFull(p.isDiskFull)
	p.replica.Tick()
	if tick%4 == 0 {
		p.checker.requestRead(p)
	}
	if tick%200 == 0 {
		p.scrubFiles()
	}
	p.scheduleInput(replica.TickInterval, func() { p.runTick(tick + 1) })
}

func (p *process) scrubFiles() {
	for _, digest := range p.disk.listDigests() {
		if !p.disk.files[digest] {
			p.replica.HandleFileDamaged(digest)
		}
	}
}

func (p *process) SendMessage(message *replica.Message) {
	for _, value := range [...]uint64{uint64(p.now), message.To, uint64(message.Raft.GetType()), message.Report.LastPosition.Index} {
		p.trace = p.trace*traceMultiplier + value
	}
	p.checker.checkMessage(p, message)
	if p.tamperMessage != nil {
		if message = p.tamperMessage(message); message == nil {
			return
		}
	}
	if !p.canSend(message.From, message.To) || p.drawEvent(p.conditions.lossRate) {
		return
	}
	p.deliverMessage(message, p.getRetransmissionDelay(message.To)+p.drawDuration(p.conditions.maxDelay))
	if p.drawEvent(p.conditions.lossRate / 4) {
		// The duplicate can outlive its sender and its receiver.
		p.deliverMessage(message, p.drawDuration(5*time.Second))
	}
}

// getRetransmissionDelay holds the messages of a lossy link for 300 ms of every 900 ms. The three links
// take turns, so that a leader always reaches one follower.
func (p *process) getRetransmissionDelay(receiverID uint64) time.Duration {
	const gapDuration = 300 * time.Millisecond
	if !p.isLinkLossy && !p.getMachine(receiverID).isLinkLossy {
		return 0
	}
	phase := (p.now + time.Duration(p.id+receiverID)*gapDuration) % (replica.Count * gapDuration)
	return max(gapDuration-phase, 0)
}

func (p *process) deliverMessage(message *replica.Message, delay time.Duration) {
	copied := &replica.Message{Envelope: message.Envelope, Raft: proto.CloneOf(message.Raft), LogReply: proto.CloneOf(message.LogReply)}
	p.scheduleEvent(delay, func() {
		if receiver := p.getMachine(message.To).process; receiver != nil {
			receiver.runInput(func() { receiver.replica.HandleMessage(copied) })
		}
	})
}

func (p *process) WriteRecord(record *replica.Record) {
	p.unsynced = append(p.unsynced, proto.CloneOf(record))
	if len(p.unsynced) == 1 {
		p.scheduleSync()
	}
}

func (p *process) scheduleSync() {
	recordCount := len(p.unsynced)
	p.scheduleInput(p.getStallDuration()+p.extraSyncDelay+p.drawDuration(p.conditions.maxSyncDelay), func() {
		if !p.conditions.skipsLogSync {
			p.disk.appendRecords(p.unsynced[:recordCount])
		}
		if p.unsynced = p.unsynced[recordCount:]; len(p.unsynced) > 0 {
			p.scheduleSync()
		}
		p.replica.HandleRecordsSynced(recordCount)
	})
}

func (p *process) RunInBackground(work func() func()) {
	p.scheduleInput(p.drawDuration(10*p.conditions.maxSyncDelay), func() { work()() })
}

func (p *process) QueryShields() {
	var statuses []upload.ShieldStatus
	for _, status := range append(slices.Clone(p.otherShields), p.checker.shieldStatus) {
		statuses = append(statuses, upload.ShieldStatus{Channels: map[string]upload.ChannelStatus{channelName: status}})
	}
	if p.candidates != nil {
		statuses = append(statuses, upload.ShieldStatus{Channels: maps.Clone(p.candidates.shieldStatuses)})
	}
	p.scheduleInput(p.drawDuration(4*p.conditions.maxDelay), func() { p.replica.HandleShieldStatus(statuses...) })
}

// FetchFile hangs until CancelFetches or a 15 s timeout if the peer is paused or cut off.
func (p *process) FetchFile(peerID uint64, segment upload.Segment) {
	running := &fetch{peerID: peerID, digest: segment.Digest}
	p.fetches = append(p.fetches, running)
	p.scheduleEvent(p.drawDuration(p.conditions.maxDelay), func() {
		source := p.getMachine(peerID)
		delay, result := p.drawDuration(p.conditions.maxDelay+p.conditions.maxSyncDelay), replica.FetchFailed
		switch {
		case !p.canSend(p.id, peerID) || !p.canSend(peerID, p.id) || source.isRunning() && source.process.isPaused,
			p.isLinkLossy || source.isLinkLossy:
			delay = 15 * time.Second
		case !source.isRunning() || p.isDiskFull || p.drawEvent(p.conditions.lossRate):
		case source.disk.files[segment.Digest]:
			delay, result = delay+p.getStallDuration()+p.extraFetchDelay, replica.FetchStored
		default:
			result = replica.FetchNotFound
			source.process.runInput(func() { source.process.replica.HandleFileDamaged(segment.Digest) })
		}
		p.finishFetch(running, delay, result)
	})
}

func (p *process) finishFetch(running *fetch, delay time.Duration, result replica.FetchResult) {
	p.scheduleInput(delay, func() {
		if running.isFinished {
			return
		}
		running.isFinished = true
		p.fetches = slices.DeleteFunc(p.fetches, func(other *fetch) bool { return other == running })
		if result == replica.FetchStored && !p.conditions.dropsFetchedFiles {
			p.disk.files[running.digest] = true
		}
		p.replica.HandleFetchResult(running.digest, result)
	})
}

func (p *process) CancelFetches(peerID uint64) {
	for _, running := range p.fetches {
		if running.peerID == peerID {
			p.finishFetch(running, p.drawDuration(time.Millisecond), replica.FetchFailed)
		}
	}
}

func (p *process) RemoveFile(digest media.Digest) {
	p.checker.checkRemoval(p, digest)
	delete(p.disk.files, digest)
}

func (p *process) ArchiveDisk(string) {
	p.scheduleInput(p.getStallDuration()+p.drawDuration(p.conditions.maxSyncDelay), func() {
		if !p.hasLostDisk && !p.mayHaveOtherBranch {
			p.checker.reportViolation("recovery: replica %d archived an intact disk", p.id)
		}
		p.archives = append(p.archives, p.disk.clone())
		p.replica.HandleDiskArchived()
	})
}

func (p *process) RequestRestart() {
	p.scheduleInput(p.drawDuration(p.conditions.maxDelay), func() {
		p.crashProcess()
		p.startProcess()
	})
}

func (p *process) GetWallTime() time.Time { return p.getWallTime() }

func (p *process) GetReplicaTime(replicaID uint64) time.Time {
	return p.getWallTime().Add(p.getMachine(replicaID).clockOffset)
}

func (p *process) PublishEntries(_, _ uint64, entries []*media.Entry) {
	for _, entry := range entries {
		if entry.Channel == channelName {
			p.lastPublishedSequence = max(p.lastPublishedSequence, entry.Sequence)
		}
		p.checker.checkPublishedEntry(p, entry)
	}
}

// uploadEntry calls handleResult if the upload finishes within timeout, and reports whether it has begun.
func (p *process) uploadEntry(entry upload.Entry, timeout time.Duration, handleResult func(upload.Result)) bool {
	if p.isPaused || p.replica.CheckUploadsAccepted() != nil {
		return false
	}
	entries := []upload.Entry{entry}
	startTime, uploadID := p.now, p.replica.BeginUpload(entries)
	checkResult := func(result upload.Result) {
		if p.isCutOffFromClients {
			return
		}
		if result.Outcome == upload.Saved {
			p.checker.checkAcknowledgement(entry, startTime)
		}
		handleResult(result)
	}
	p.scheduleInput(p.getStallDuration()+p.drawDuration(p.conditions.maxSyncDelay), func() {
		p.disk.files[getDigest(entry.Renditions)] = true
		p.replica.HandleFileStored(upload.ListSegments(entries)[0])
		if candidate := &entries[0].Candidate; entry.IsCandidate() {
			candidate.MinEndAge, candidate.MaxEndAge = candidate.MinEndAge+p.now-startTime, candidate.MaxEndAge+p.now-startTime
		}
		p.replica.SubmitUpload(uploadID, 0, checkResult)
		p.scheduleInput(timeout, func() { p.replica.EndUpload(uploadID) })
	})
	return true
}
