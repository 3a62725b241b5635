package impair

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
)

const peerAddress = "peer:1"

// echoNetwork answers each connection with its own bytes.
type echoNetwork struct{ node.Network }

func (echoNetwork) DialContext(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, server)
	}()
	return client, nil
}

// startEmulator returns an Emulator with initial, and a function that sends it new conditions.
func startEmulator(t *testing.T, initial Conditions) (*Emulator, func(Conditions)) {
	t.Helper()
	reader, writer := io.Pipe()
	t.Cleanup(func() { writer.Close() })
	send := func(conditions Conditions) { _ = json.NewEncoder(writer).Encode(conditions) }
	go send(initial)
	emulator, err := Follow(reader, echoNetwork{})
	if err != nil {
		t.Fatal(err)
	}
	return emulator, func(conditions Conditions) {
		send(conditions)
		synctest.Wait()
	}
}

func dialPeer(t *testing.T, emulator *Emulator) net.Conn {
	t.Helper()
	connection, err := emulator.DialContext(t.Context(), "tcp", peerAddress)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		connection.Close()
		time.Sleep(time.Minute) // The close crosses the emulated path on the fake clock.
	})
	return connection
}

func measureEcho(t *testing.T, connection net.Conn) time.Duration {
	t.Helper()
	start := time.Now()
	_, writeErr := connection.Write([]byte("ping"))
	reply := make([]byte, 4)
	if _, err := io.ReadFull(connection, reply); err != nil || writeErr != nil || string(reply) != "ping" {
		t.Fatalf("reply = %q, errors = %v, %v", reply, writeErr, err)
	}
	return time.Since(start)
}

func TestDialAndEchoEachTakeOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rtt = 40 * time.Millisecond
		emulator, _ := startEmulator(t, Conditions{RTTs: map[string]time.Duration{peerAddress: rtt}})
		start := time.Now()
		connection := dialPeer(t, emulator)
		if dialTime, echoTime := time.Since(start), measureEcho(t, connection); dialTime != rtt || echoTime != rtt {
			t.Errorf("dial took %v and echo %v, expected %v each", dialTime, echoTime, rtt)
		}
	})
}

func TestPartitionHoldsTrafficUntilItEnds(t *testing.T) {
	for name, testCase := range map[string]struct {
		partition Partition
		expected  time.Duration
	}{
		"peer inside":    {Partition{Addresses: []string{peerAddress}}, 7 * time.Second},
		"process inside": {Partition{IsInside: true}, 7 * time.Second},
		"both inside":    {Partition{Addresses: []string{peerAddress}, IsInside: true}, 0},
		"both outside":   {Partition{Addresses: []string{"other:1"}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				emulator, update := startEmulator(t, Conditions{MayPartition: true})
				connection := dialPeer(t, emulator)
				update(Conditions{MayPartition: true, Partitions: []Partition{testCase.partition}})
				time.AfterFunc(7*time.Second, func() { update(Conditions{MayPartition: true}) })
				if echoTime := measureEcho(t, connection); echoTime != testCase.expected {
					t.Errorf("echo took %v, expected %v", echoTime, testCase.expected)
				}
			})
		})
	}
}

func TestDialAcrossPartitionTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		emulator, _ := startEmulator(t, Conditions{MayPartition: true, Partitions: []Partition{{IsInside: true}}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := emulator.DialContext(ctx, "tcp", peerAddress); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error = %v, expected a timeout", err)
		}
	})
}

// arrivalRecorder is a transport that records when requests reach it.
type arrivalRecorder chan time.Time

func (r arrivalRecorder) RoundTrip(*http.Request) (*http.Response, error) {
	r <- time.Now()
	return &http.Response{Body: http.NoBody}, nil
}

func TestReportFaults(t *testing.T) {
	const requestTimeout, never = 10 * time.Second, time.Duration(-1)
	for name, testCase := range map[string]struct {
		conditions Conditions
		path       string
		expected   time.Duration
	}{
		"delayed":                   {Conditions{ReportDelay: 3 * time.Second}, loadreport.Path, 3 * time.Second},
		"delayed past the timeout":  {Conditions{ReportDelay: 15 * time.Second}, loadreport.Path, 15 * time.Second},
		"dropped":                   {Conditions{DropsReports: true}, loadreport.Path, never},
		"other request is unharmed": {Conditions{DropsReports: true, ReportDelay: time.Second}, "/other", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				emulator, _ := startEmulator(t, testCase.conditions)
				arrivals, start := make(arrivalRecorder, 1), time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+peerAddress+testCase.path, strings.NewReader("{}"))
				_, _ = emulator.WrapTransport(arrivals).RoundTrip(request)
				delay := never
				select {
				case arrival := <-arrivals:
					delay = arrival.Sub(start)
				case <-time.After(time.Hour):
				}
				if delay != testCase.expected {
					t.Errorf("the request arrived after %v, expected %v", delay, testCase.expected)
				}
			})
		})
	}
}
