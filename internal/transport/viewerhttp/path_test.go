package viewerhttp

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

type summingObserver struct {
	acknowledgedLength, retransmittedLength, spuriousLength, maxRate atomic.Int64
	latest                                                           atomic.Pointer[PathMeasurement]
}

func (o *summingObserver) ObservePath(measurement PathMeasurement) {
	o.latest.Store(&measurement)
	o.spuriousLength.Add(int64(measurement.SpuriousLength))
	o.retransmittedLength.Add(int64(measurement.RetransmittedLength))
	o.acknowledgedLength.Add(int64(measurement.AcknowledgedLength))
}

func (o *summingObserver) GetMaxPacingRate() float64 { return float64(o.maxRate.Load()) }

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
