package tcppath

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/system/tcptuning"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpsconn"
	"github.com/bolero-sports/spillway/internal/transport/pacing"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

var isMachineIdle = flag.Bool("idle-machine", false, "run the tests that no other test may run beside")

// measureBursts downloads from a viewer port over a link of 16 Mbit/s and 20 ms, and returns the packets in the burst of the median packet.
func measureBursts(t *testing.T, index int, meter *viewerhttp.Meter, loss float64) int {
	const responseCount = 6
	content, logger, certificateSource := make([]byte, httpsconn.MaxLength), slog.New(slog.DiscardHandler), httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	rand.Read(content)
	link := netem.NewLink(&netem.LinkClass{
		Bandwidth: netem.NewConstant(16e6), RTT: netem.NewConstant(20 * time.Millisecond), Loss: netem.NewConstant(loss), QueueDepth: time.Second,
	}, 1, 0)
	var burstSizes []int
	forwarder := testutil.RequireValue(NewForwarder(Config{Index: index, Start: time.Now(), RecordLag: func(time.Duration) {}, ScheduleTrain: func(train *Train) {
		for position, length := range train.Lengths {
			if !train.IsDownstream {
				train.Arrivals[position] = train.SentAt + link.GetRTT()/2
				continue
			}
			burstSizes = append(burstSizes, len(train.Lengths))
			if arrival, isDelivered := link.SendDownstream(train.SentAt, length); isDelivered {
				train.Arrivals[position] = arrival
			}
		}
	}}))
	defer forwarder.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	listener := testutil.RequireValue(viewerhttp.Listen(ctx, "127.0.0.1:0", logger))
	group.Go(func() { forwarder.Run(ctx) })
	group.Go(func() {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _ = httpsconn.Write(writer, request, content) })
		_ = viewerhttp.Serve(ctx, listener, handler, viewerhttp.Options{TLSConfig: certificateSource.TLS, Meter: meter, Logger: logger, GetMaxConnectionCount: func() int { return 1 }})
	})
	client := certificateSource.Client()
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return forwarder.Dial(ctx, 0, listener.Addr().(*net.TCPAddr).AddrPort())
	}
	for range responseCount {
		if received := testutil.RequireValue(io.ReadAll(testutil.RequireValue(client.Get("https://127.0.0.1")).Body)); !bytes.Equal(received, content) {
			t.Fatalf("received %d bytes that are not the %d sent", len(received), len(content))
		}
	}
	cancel()
	group.Wait()
	slices.Sort(burstSizes)
	return burstSizes[len(burstSizes)/2]
}

// A burst is a time at the pacing rate, and depends on the round trip. A descheduled forwarder changes both.
func TestOnlyCleanPathsOfAnEdgeGetLongBursts(t *testing.T) {
	if !*isMachineIdle && os.Getenv(isolatedVariable) == "" {
		t.Skip("the test needs -idle-machine")
	}
	if !isolateTest(t) {
		return
	}
	restore := testutil.RequireValue(tcptuning.AllowLargeBursts())
	if tcptuning.HasDefaultBursts() {
		t.Fatal("AllowLargeBursts has left the kernel's default")
	}
	newMeter := func() *viewerhttp.Meter {
		return viewerhttp.NewMeter(viewerhttp.MeterOptions{Pacer: pacing.NewPacer(10e9), Epoch: time.Now(), RecordRetransmission: func(int) {}})
	}
	// The kernel alone would send 44 packets. BBR's startup paces at up to 2.9 times the link, which is 4 packets in a millisecond.
	const boundary = 12
	if count := measureBursts(t, 0, newMeter(), 0); count < boundary {
		t.Errorf("a clean path has bursts of %d packets, expected at least %d", count, boundary)
	}
	if count := measureBursts(t, 1, newMeter(), 0.06); count >= boundary {
		t.Errorf("a lossy path has bursts of %d packets, expected under %d", count, boundary)
	}
	if count := measureBursts(t, 2, nil, 0); count >= boundary {
		t.Errorf("a steering node has bursts of %d packets, expected under %d", count, boundary)
	}
	if testutil.RequireSuccess(t, restore()); !tcptuning.HasDefaultBursts() {
		t.Error("restore has not returned to the kernel's default")
	}
}
