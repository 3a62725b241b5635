package viewerhttp

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
)

const testCapacity = 20e6

func newTestMeter() *Meter {
	return NewMeter(MeterOptions{Pacer: pacing.NewPacer(testCapacity), Epoch: time.Now(), RecordRetransmission: func(int) {}})
}

// trackCharges returns a function that gives the bytes charged to the meter's pacer from now on.
// It puts the pacer far into debt, so that no idle time hides a charge.
func trackCharges(meter *Meter) func() float64 {
	const debtLength = 1 << 40
	pacer := meter.options.Pacer
	startTime := pacer.Charge(0, debtLength)
	debtEndTime := pacer.GetSendTime()
	return func() float64 {
		return float64(pacer.GetSendTime()-debtEndTime) / float64(debtEndTime-startTime) * debtLength
	}
}

// getFreshChargeTime stays within maxChargeAge on any machine.
func getFreshChargeTime() time.Time { return time.Now().Add(time.Hour) }

func TestBytesWithoutAChargeAreCharged(t *testing.T) {
	const bodyLength = 1 << 20
	meter := newTestMeter()
	getChargedLength := trackCharges(meter)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, bodyLength))
	})
	response := sendRequest(t, client, address)
	defer response.Body.Close()
	testutil.RequireValue(io.Copy(io.Discard, response.Body))
	testutil.WaitUntil(t, "the pacer has counted the response", func() bool { return getChargedLength() > bodyLength })
}

// stallViewer returns a response that has filled the viewer's receive buffer, its connection and the bytes that were written.
func stallViewer(t *testing.T, meter *Meter) (body io.Reader, connection *viewerConnection, prepaidLength int) {
	writeLength := meter.GetMaxWriteLength()
	connections, prepaidLengths := make(chan *viewerConnection, 1), make(chan int, 1)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, request *http.Request) {
		connection, prepaidLength := getConnection(request), 0
		_ = http.NewResponseController(writer).Flush()
		for {
			// Only the wait has a deadline, which ends the loop once the viewer's receive buffer is full.
			_ = connection.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
			err := meter.WaitToWrite(request, writeLength, getFreshChargeTime())
			_ = connection.SetWriteDeadline(time.Time{})
			if err != nil {
				break
			}
			prepaidLength += writeLength
			if httpsconn.Write(writer, request, make([]byte, writeLength)) != nil {
				break
			}
		}
		connections <- connection
		prepaidLengths <- prepaidLength
		<-request.Context().Done()
	})
	response := sendRequest(t, client, address)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.Body, <-connections, <-prepaidLengths
}

func TestStalledViewerHoldsOneWriteWhichIsChargedWhenSent(t *testing.T) {
	meter := newTestMeter()
	getChargedLength, writeLength := trackCharges(meter), meter.GetMaxWriteLength()
	body, connection, prepaidLength := stallViewer(t, meter)

	if unsentLength := int(connection.getTCPInfo().Notsent_bytes); unsentLength > 2*writeLength {
		t.Errorf("%d bytes are unsent, expected at most %d", unsentLength, 2*writeLength)
	}
	isReconciled := func() bool {
		info := connection.getTCPInfo()
		wireLength := float64(info.Bytes_sent) + packetHeaderLength*float64(info.Segs_out)
		return math.Abs(getChargedLength()+float64(prepaidLength)-wireLength) < float64(writeLength)/10
	}
	testutil.WaitUntil(t, "the unsent bytes are refunded", isReconciled)
	testutil.RequireValue(io.CopyN(io.Discard, body, int64(prepaidLength)))
	testutil.WaitUntil(t, "the refunded bytes are charged again", isReconciled)
}

func TestKernelTakesAWholeResponseWithinTheUnsentLimit(t *testing.T) {
	const writeCount = 8
	if text, _ := os.ReadFile("/proc/sys/net/core/wmem_max"); len(bytes.TrimSpace(text)) == 0 || testutil.RequireValue(strconv.Atoi(string(bytes.TrimSpace(text)))) < sendBufferSize {
		testutil.SkipOutsideCI(t, fmt.Sprintf("net.core.wmem_max is below %d", sendBufferSize))
	}
	meter := NewMeter(MeterOptions{Pacer: pacing.NewPacer(10e9), Epoch: time.Now(), RecordRetransmission: func(int) {}})
	results := make(chan error, 1)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(writer http.ResponseWriter, request *http.Request) {
		meter.SetUnsentLimit(request, writeCount*httpsconn.MaxLength)
		var err error
		for range writeCount {
			err = errors.Join(err, meter.WaitToWrite(request, httpsconn.MaxLength, time.Time{}), httpsconn.Write(writer, request, make([]byte, httpsconn.MaxLength)))
		}
		results <- err
	})
	// The viewer reads nothing, so a write that waits for it ends with the server's timeout.
	defer sendRequest(t, client, address).Body.Close()
	testutil.RequireSuccess(t, <-results)
}

func TestBytesWithAnOldChargeWaitForTheBudget(t *testing.T) {
	meter := newTestMeter()
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(_ http.ResponseWriter, request *http.Request) {
		meter.chargePacer(10 * meter.GetMaxWriteLength())
		sendTime := meter.options.Pacer.GetSendTime()
		err := meter.WaitToWrite(request, 1, time.Now().Add(-2*maxChargeAge))
		if now := time.Since(meter.options.Epoch); err != nil || now < sendTime {
			t.Errorf("the wait ended at %v with error %v, expected %v or later", now, err, sendTime)
		}
	})
	_ = sendRequest(t, client, address).Body.Close()
}

func TestAccountFollowsTheKernelCounters(t *testing.T) {
	a := &account{packetCount: math.MaxUint32}
	for _, step := range []struct {
		name          string
		chargedLength int
		info          unix.TCPInfo
		expected      correction
	}{
		{"unsent bytes", 5000, unix.TCPInfo{Bytes_sent: 1000, Segs_out: 0}, correction{1000 + packetHeaderLength - 5000, 0}},
		{"late bytes and a retransmission", 0, unix.TCPInfo{Bytes_sent: 6000, Bytes_retrans: 1000, Segs_out: 5}, correction{5000 + 5*packetHeaderLength, 1000}},
		{"older counters", 0, unix.TCPInfo{Bytes_sent: 1000}, correction{}},
		{"closed connection", 100, unix.TCPInfo{}, correction{}},
	} {
		a.addCharge(step.chargedLength)
		if actual := a.reconcileCharges(&step.info); actual != step.expected {
			t.Errorf("%s: correction %+v, expected %+v", step.name, actual, step.expected)
		}
	}
}

func TestOnlyBytesBeyondTheChargesAreOverhead(t *testing.T) {
	var a account
	a.addCharge(1000)
	if actual, expected := []int{a.consumeCredit(600), a.consumeCredit(600), a.consumeCredit(600)}, []int{0, 200, 600}; !slices.Equal(actual, expected) {
		t.Errorf("overhead of three writes is %v, expected %v", actual, expected)
	}
}

// Error responses need no credential, and each of their bytes postpones the UDP viewers.
func TestErrorResponsesTakeOnlyAPartOfTheBudget(t *testing.T) {
	const requestCount = 1000
	meter := newTestMeter()
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, http.NotFound)
	connection := testutil.RequireValue(tls.Dial("tcp", address, client.Transport.(*http.Transport).TLSClientConfig))
	defer connection.Close()
	const request = "GET / HTTP/1.1\r\nHost: edge\r\n"
	startTime := time.Now()
	go func() {
		_, _ = io.WriteString(connection, strings.Repeat(request+"\r\n", requestCount)+request+"Connection: close\r\n\r\n")
	}()
	responses := testutil.RequireValue(io.ReadAll(connection))
	if responseCount := bytes.Count(responses, []byte("404 Not Found")); responseCount != requestCount+1 {
		t.Errorf("got %d responses, expected %d", responseCount, requestCount+1)
	}
	if rate := 8 * float64(len(responses)) / time.Since(startTime).Seconds(); rate > testCapacity/4 {
		t.Errorf("error responses took %.0f bit/s, expected at most a quarter of %.0f", rate, testCapacity)
	}
}

func TestRetransmissionsTakeTheirTimeAtTheConfiguredCapacity(t *testing.T) {
	const configuredCapacity, length = 80e6, 1_000_000
	for _, estimate := range []float64{configuredCapacity, configuredCapacity / 20} {
		pacer := pacing.NewPacer(estimate)
		pacer.AddDelay(0, time.Hour)
		meter := NewMeter(MeterOptions{Pacer: pacer, Epoch: time.Now(), GetCapacity: func() float64 { return configuredCapacity }, RecordRetransmission: func(int) {}})
		startTime := pacer.GetSendTime()
		meter.applyCorrection(correction{unchargedLength: length, retransmittedLength: length})
		testutil.ExpectNear(t, "seconds of the pacer", (pacer.GetSendTime() - startTime).Seconds(), 8*length/configuredCapacity, 0.05)
	}
}

func TestPacketsThatTheMachinesQueueRefusesAreNotCharged(t *testing.T) {
	const payloadLength, packetLength = 1448, 1500
	var a account
	a.addCharge(30 * packetLength)
	info := unix.TCPInfo{Snd_mss: payloadLength, Bytes_sent: 5000 * payloadLength, Segs_out: 5000, Bytes_acked: 20 * payloadLength, Unacked: 10}
	for range 2 {
		if actual := a.reconcileCharges(&info); actual != (correction{}) {
			t.Errorf("got %+v after 5000 attempts to send 30 charged packets, expected no correction", actual)
		}
	}
}

func TestUnsentLimitIgnoresASmallChange(t *testing.T) {
	meter := NewMeter(MeterOptions{Pacer: pacing.NewPacer(10e9), Epoch: time.Now(), RecordRetransmission: func(int) {}})
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 1 }, Meter: meter}, func(_ http.ResponseWriter, request *http.Request) {
		connection := getConnection(request)
		meter.SetUnsentLimit(request, 1_000_000)
		limit, length := connection.unsentLimit.Load(), 1_000_000
		if limit > 2*1_000_000 || limit < 0.97*2*1_000_000 {
			t.Errorf("the limit is %d for a length of %d, expected up to 3%% below twice that", limit, length)
		}
		if meter.SetUnsentLimit(request, length+1000); connection.unsentLimit.Load() != limit {
			t.Error("a change of 0.1% has set the socket's option again")
		}
	})
	_ = sendRequest(t, client, address).Body.Close()
}
