package congestion

import "github.com/bolero-sports/spillway/internal/protocol/linkmeter"

// maxUnconfirmedReportCount is the number of reports that may find all ECN-capable packets lost. An outage can explain one.
const maxUnconfirmedReportCount = 2

type ecnState uint8

const (
	// ecnUnused lasts until the viewer says that it reads marks.
	ecnUnused ecnState = iota
	// ecnRequested lasts until the next burst, and ecnUnconfirmed until that or a later one has arrived.
	ecnRequested
	ecnUnconfirmed
	ecnConfirmed
	// ecnFailed is for a path that drops ECN-capable packets.
	ecnFailed
)

// ecnValidator decides whether packets are ECN-capable.
type ecnValidator struct {
	firstPacket PacketRecord
	state       ecnState
	reportCount uint8
}

func (v *ecnValidator) isEnabled() bool { return v.state != ecnUnused && v.state != ecnFailed }

func (v *ecnValidator) addBurst(first PacketRecord) {
	if v.state == ecnRequested {
		v.state, v.firstPacket = ecnUnconfirmed, first
	}
}

// addMeasurement takes a function that reports whether a packet has had the time to arrive.
func (v *ecnValidator) addMeasurement(measurement *linkmeter.Measurement, isSettled func(PacketRecord) bool) {
	switch {
	case v.state == ecnUnused && measurement.ReadsMarks:
		v.state = ecnRequested
	case v.state != ecnUnconfirmed:
	case int16(measurement.HighestPacket-v.firstPacket.Number) >= 0:
		v.state = ecnConfirmed
	case isSettled(v.firstPacket):
		if v.reportCount++; v.reportCount >= maxUnconfirmedReportCount {
			v.state = ecnFailed
		}
	}
}
