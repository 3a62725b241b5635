package viewerhttp

import (
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

type summingObserver struct {
	acknowledgedLength, retransmittedLength, spuriousLength, minRate, maxRate atomic.Int64
	latest                                                                    atomic.Pointer[PathMeasurement]
}

func (o *summingObserver) ObservePath(measurement PathMeasurement) {
	o.latest.Store(&measurement)
	o.spuriousLength.Add(int64(measurement.SpuriousLength))
	o.retransmittedLength.Add(int64(measurement.RetransmittedLength))
	o.acknowledgedLength.Add(int64(measurement.AcknowledgedLength))
}

func (o *summingObserver) GetPathLimits() PathLimits {
	return PathLimits{MinRate: float64(o.minRate.Load()), MaxRate: float64(o.maxRate.Load())}
}

func TestObserverGetsEachAcknowledgedByteOnce(t *testing.T) {
	const bodyLength = 200_000
	meter, observer := newTestMeter(), &summingObserver{}
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, request *http.Request) {
		meter.SetPathObserver(request, observer)
		_, _ = writer.Write(make([]byte, bodyLength))
	})
	response := sendRequest(t, client, address)
	defer response.Body.Close()
	testutil.RequireValue(io.Copy(io.Discard, response.Body))
	testutil.WaitUntil(t, "the observer has counted the body", func() bool { return observer.acknowledgedLength.Load() >= bodyLength })
	testutil.ExpectNear(t, "acknowledged bytes", float64(observer.acknowledgedLength.Load()), bodyLength, 0.05)
	if latest := observer.latest.Load(); latest.MinRTT <= 0 || latest.RTT <= 0 || latest.DeliveryRate <= 0 {
		t.Errorf("the latest measurement is %+v, expected both RTTs and a delivery rate", *latest)
	}
}

func TestObserverSetsAndLiftsThePacingLimit(t *testing.T) {
	meter, observer := newTestMeter(), &summingObserver{}
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, request *http.Request) {
		meter.SetPathObserver(request, observer)
		_ = getConnection(request).socket.Control(func(descriptor uintptr) {
			fmt.Fprint(writer, testutil.RequireValue(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)))
		})
	})
	for _, step := range []struct {
		rate     int64
		expected string
	}{{8e6, "1000000"}, {0, "-1"}} {
		observer.maxRate.Store(step.rate)
		response := sendRequest(t, client, address)
		if actual := string(testutil.RequireValue(io.ReadAll(response.Body))); actual != step.expected {
			t.Errorf("SO_MAX_PACING_RATE is %s for a limit of %d bit/s, expected %s", actual, step.rate, step.expected)
		}
	}
}

func TestBBRRestartsOnlyBelowTheObserversRate(t *testing.T) {
	t.Parallel()
	var writeLength atomic.Int64
	meter, observer, estimates := newTestMeter(), &summingObserver{}, make(chan *unix.TCPBBRInfo, 1)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(_ http.ResponseWriter, request *http.Request) {
		meter.SetPathObserver(request, observer)
		testutil.RequireSuccess(t, meter.WaitToWrite(request, int(writeLength.Load()), getFreshChargeTime()))
		_ = getConnection(request).socket.Control(func(descriptor uintptr) {
			estimates <- testutil.RequireValue(unix.GetsockoptTCPCCBBRInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CC_INFO))
		})
	})
	getEstimate := func(minRate int64) *unix.TCPBBRInfo {
		observer.minRate.Store(minRate)
		testutil.RequireSuccess(t, sendRequest(t, client, address).Body.Close())
		return <-estimates
	}
	if getEstimate(1).Pacing_gain == 0 {
		t.Skip("the test needs BBR")
	}
	testutil.WaitUntil(t, "the connection has been measured", func() bool { return observer.latest.Load() != nil })
	for _, step := range []struct {
		minRate, writeLength int64
		isRestart            bool
	}{{1, maxUndividedLength + 1, false}, {math.MaxInt64, maxUndividedLength, false}, {math.MaxInt64, maxUndividedLength + 1, true}} {
		writeLength.Store(step.writeLength)
		if estimate := getEstimate(step.minRate); (estimate.Bw_lo|estimate.Bw_hi == 0) != step.isRestart {
			t.Errorf("got %+v in step %+v, expected no bandwidth only after a restart", *estimate, step)
		}
	}
}

func TestBBRRestartsWhenItPacesABacklogBelowOnePacketPerRoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*unix.TCPInfo, *summingObserver)
		isRestart bool
	}{
		"rate of a policer":   {func(*unix.TCPInfo, *summingObserver) {}, true},
		"one packet":          {func(info *unix.TCPInfo, _ *summingObserver) { info.Pacing_rate = 16_000 }, false},
		"long queue":          {func(info *unix.TCPInfo, _ *summingObserver) { info.Rtt = 400_000 }, false},
		"no backlog":          {func(info *unix.TCPInfo, _ *summingObserver) { info.Lost = 0 }, false},
		"nothing arrives":     {func(info *unix.TCPInfo, _ *summingObserver) { info.Bytes_acked = 0 }, false},
		"limited by the edge": {func(_ *unix.TCPInfo, observer *summingObserver) { observer.maxRate.Store(40e3) }, false},
	} {
		listener := testutil.RequireValue(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		connection, observer := &viewerConnection{socket: testutil.RequireValue(listener.SyscallConn())}, &summingObserver{}
		info := unix.TCPInfo{Snd_mss: 1448, Unacked: 40, Lost: 36, Bytes_acked: 1448, Rtt: 100_000, Pacing_rate: 5000}
		test.change(&info, observer)
		connection.path.observer = observer
		connection.reportPath(time.Now(), &info, 0)
		if isRestart := connection.path.pacingRate == 0; isRestart != test.isRestart {
			t.Errorf("%s: the restart is %t, expected %t", name, isRestart, test.isRestart)
		}
		listener.Close()
	}
}
