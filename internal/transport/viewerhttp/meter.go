package viewerhttp

import (
	"math/bits"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/transport/connlimit"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const (
	// reconcileInterval is how long the pacer may lack the bytes that the kernel has sent on its own schedule.
	reconcileInterval = 50 * time.Millisecond
	// maxChargeAge is how long a charge entitles its bytes to be written. It exceeds the delays of a busy scheduler.
	maxChargeAge = 40 * time.Millisecond
	// unsentLimitBitCount significant bits make the limit of SetUnsentLimit at most 3% too low.
	unsentLimitBitCount = 6
)

// Meter keeps the viewers' connections within an egress budget (journal/tcp-egress.md). Bytes are charged before they are
// written, but the kernel sends them later, and some of them again. So the Meter also reconciles the charges with the kernel's
// counters, for as long as a connection has unacknowledged data. It is safe for concurrent use.
type Meter struct {
	options MeterOptions
	// overheadPacer enforces maxOverheadFraction.
	overheadPacer *pacing.Pacer
	overheadLocks clientLocks
	reserve       burstReserve
	drain         excessDrain

	mutex sync.Mutex
	// active holds the connections of the next reconciliation, which is scheduled if there are any.
	active []*viewerConnection
	// The spare slices are empty ones of the previous reconciliation.
	spareActive   []*viewerConnection
	spareResuming []resumingConnection
	peers         map[*connlimit.Conn]*viewerConnection
}

// MeterOptions configures NewMeter.
type MeterOptions struct {
	Pacer *pacing.Pacer
	// Epoch is the time at which the clock of Pacer reads 0.
	Epoch time.Time
	// GetCapacity returns the configured capacity, which the rate of Pacer can be below. It defaults to that rate.
	GetCapacity func() float64
	// IsOvercommitted, if not nil, reports whether the rate of Pacer has just been cut to far below what viewers were granted.
	IsOvercommitted func() bool
	// RecordRetransmission is called concurrently.
	RecordRetransmission func(byteCount int)
}

// NewMeter returns a Meter for Options.Meter.
func NewMeter(options MeterOptions) *Meter {
	if options.GetCapacity == nil {
		options.GetCapacity = options.Pacer.GetCapacity
	}
	return &Meter{
		options: options, overheadPacer: pacing.NewPacer(maxOverheadFraction * options.Pacer.GetCapacity()), peers: map[*connlimit.Conn]*viewerConnection{},
	}
}

// GetMaxWriteLength returns the most bytes that one write should have.
func (m *Meter) GetMaxWriteLength() int { return m.options.Pacer.GetMaxBurstSize() }

// SetUnsentLimit lets WaitToWrite continue while under length bytes of the request's connection are unsent. It clamps length to
// GetMaxWriteLength and to the initial limit. The kernel sends those bytes even if this process is suspended or short of CPU time.
func (m *Meter) SetUnsentLimit(request *http.Request, length int) {
	m.limitUnsentLength(getConnection(request), length)
}

func (m *Meter) limitUnsentLength(connection *viewerConnection, length int) {
	// length follows the edge's load, so the exact value would differ at most requests.
	length &^= 1<<max(bits.Len(uint(max(length, 0)))-unsentLimitBitCount, 0) - 1
	maxLength := m.GetMaxWriteLength()
	limit := max(min(maxLength, maxUnsentLength), 2*min(maxLength, length))
	if connection.unsentLimit.Load() != int64(limit) {
		connection.unsentLimit.Store(int64(limit))
		pacing.LimitUnsentLength(connection.socket, limit)
	}
}

// WaitUntilWritable is the first part of WaitToWrite.
func (m *Meter) WaitUntilWritable(request *http.Request) error {
	return getConnection(request).waitUntilWritable()
}

// WaitToWrite waits until the request's connection has sent most of its earlier writes, and wireLength more bytes
// fit the budget. chargeTime is when the sender of those bytes charged them itself, or zero.
// It fails if the connection is closed, or if its write deadline passes during the wait for the socket.
func (m *Meter) WaitToWrite(request *http.Request, wireLength int, chargeTime time.Time) error {
	return m.waitToWrite(getConnection(request), wireLength, chargeTime)
}

func (m *Meter) waitToWrite(connection *viewerConnection, wireLength int, chargeTime time.Time) error {
	if err := connection.waitUntilWritable(); err != nil {
		return err
	}
	if chargeTime.IsZero() || time.Since(chargeTime) > maxChargeAge {
		time.Sleep(m.chargePacer(m.computeCharge(connection, wireLength)))
	}
	if wireLength > maxUndividedLength {
		connection.restartIfNeeded()
	}
	connection.account.addCharge(wireLength)
	return nil
}

func (m *Meter) computeCharge(connection *viewerConnection, byteCount int) int {
	if connection.bypassesCut.Load() {
		return m.options.Pacer.DiscountBytes(byteCount)
	}
	return byteCount
}

// chargeCopy accounts for the second copy of a write of length bytes.
func (m *Meter) chargeCopy(length int) {
	m.overheadPacer.Charge(time.Since(m.options.Epoch), length+packetHeaderLength)
	m.chargePacer(length + packetHeaderLength)
}

// chargePacer returns the time until byteCount fits the budget. A negative byteCount is a refund.
func (m *Meter) chargePacer(byteCount int) time.Duration {
	now := time.Since(m.options.Epoch)
	return m.options.Pacer.Charge(now, byteCount) - now
}

// markActive includes connection in the next reconciliation.
func (m *Meter) markActive(connection *viewerConnection) {
	if connection.isActive.Load() || connection.isActive.Swap(true) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.active = append(m.active, connection); len(m.active) == 1 {
		time.AfterFunc(reconcileInterval, m.reconcileActive)
	}
}

func (m *Meter) reconcileActive() {
	m.mutex.Lock()
	connections, resuming := m.active, m.spareResuming
	m.active, m.spareActive, m.spareResuming = m.spareActive, nil, nil
	m.mutex.Unlock()

	var total correction
	now, stalledLength, excessLength, addedLength := time.Now(), 0, 0, 0
	isOvercommitted := m.options.IsOvercommitted != nil && m.options.IsOvercommitted()
	for _, connection := range connections {
		connection.isActive.Store(false)
		queuedLength := connection.queuedLength.Load()
		info, chargedLength := connection.getTCPInfo(), connection.account.getChargedLength()
		total.add(m.reconcileConnection(connection, &info))
		length := connection.account.measureStalledLength(now, &info)
		each := resumingConnection{connection, length, m.measureExcess(connection, &info, isOvercommitted), info.Unacked == 0 && info.Notsent_bytes == 0, info.Bytes_acked}
		stalledLength, excessLength, resuming = stalledLength+length, excessLength+each.excessLength, append(resuming, each)
		if each.excessLength > 0 {
			addedLength += chargedLength
		}
		connection.reportPath(now, &info, m.getUnchargedFraction())
		if connection.lingering != nil && connection.use.isClosed.Load() {
			connection.lingering.releaseIfDone(connection, now, !each.isIdle && info.State != unix.BPF_TCP_CLOSE)
		}
		if each.isIdle {
			connection.drainedLength.Store(queuedLength)
		} else {
			m.markActive(connection)
		}
	}
	drainRate := m.drain.computeRate(time.Since(m.options.Epoch), m.options.Pacer, addedLength, func() { m.applyCorrection(total) })
	m.reserve.reserveBytes(time.Since(m.options.Epoch), m.options.Pacer, m.options.GetCapacity(), stalledLength)
	for _, each := range resuming {
		if each.excessLength > 0 {
			each.limitRate(max(drainRate*float64(each.excessLength)/float64(excessLength), minResumeRate))
		} else {
			each.limitRate(computeResumeRate(m.options.GetCapacity(), each.stalledLength, stalledLength))
		}
	}
	clear(connections)
	clear(resuming)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.spareActive, m.spareResuming = connections[:0], resuming[:0]
}

// reconcileClosing charges the unsent bytes too, because the kernel sends them after the close, unless a successor does.
func (m *Meter) reconcileClosing(connection *viewerConnection) {
	info := connection.getTCPInfo()
	if info.State != unix.BPF_TCP_CLOSE && info.Snd_mss > 0 && (connection.isHandedOver == nil || !connection.isHandedOver()) { // After a reset, it discards them.
		info.Segs_out += info.Notsent_bytes / info.Snd_mss
		info.Bytes_sent += uint64(info.Notsent_bytes)
		info.Bytes_acked += uint64(info.Notsent_bytes)
	}
	m.applyCorrection(m.reconcileConnection(connection, &info))
}

// reconcileConnection discounts the bytes that have not passed the bottleneck.
func (m *Meter) reconcileConnection(connection *viewerConnection, info *unix.TCPInfo) correction {
	result := connection.account.reconcileCharges(info)
	result.unchargedLength = m.computeCharge(connection, result.unchargedLength-result.retransmittedLength) + result.retransmittedLength
	return result
}

func (m *Meter) applyCorrection(total correction) {
	m.chargePacer(total.unchargedLength - int(m.getUnchargedFraction()*float64(total.retransmittedLength)))
	m.options.RecordRetransmission(total.retransmittedLength)
}

// getUnchargedFraction returns the part of a retransmission that is free, so that it takes its time at the configured capacity. The pacer's
// lower rate is that of a bottleneck, which the lost packet has not passed. To charge both would leave that idle for seconds after an overflow.
func (m *Meter) getUnchargedFraction() float64 {
	return max(0, 1-m.options.Pacer.GetCapacity()/m.options.GetCapacity())
}
