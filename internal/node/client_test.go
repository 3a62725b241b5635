package node

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

func TestResponseBodyFailsOnlyAfterStallTimeoutWithoutData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSide, serverSide := net.Pipe()
		defer serverSide.Close()
		go func() {
			_, _ = http.ReadRequest(bufio.NewReader(serverSide))
			_, _ = io.WriteString(serverSide, "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n")
			for range 3 {
				time.Sleep(StallTimeout - time.Second)
				_, _ = io.WriteString(serverSide, "x")
			}
		}()
		client := http.Client{Transport: stallTransport{httpcall.NewPoolTransport(&http.Transport{
			DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return clientSide, nil },
		})}}
		startTime := time.Now()
		response, err := client.Get("https://127.0.0.1/")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if elapsed := time.Since(startTime); string(body) != "xxx" || !errors.Is(err, ErrStalled) || elapsed != 4*StallTimeout-3*time.Second {
			t.Errorf("got body %q and error %v after %v", body, err, elapsed)
		}
	})
}

func TestNewConnectionNeedsNoResolverOnceTheNameHasResolved(t *testing.T) {
	listener := testutil.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	bound := netip.MustParseAddrPort(listener.Addr().String())
	address := net.JoinHostPort(testutil.FormatDualStackName(bound.Addr(), netip.IPv6Loopback()), strconv.Itoa(int(bound.Port())))
	defer testutil.IsResolverFailing.Store(false)
	for _, isFailing := range []bool{false, true} {
		testutil.IsResolverFailing.Store(isFailing)
		connection, err := SystemNetwork{}.DialContext(t.Context(), "tcp", address)
		testutil.RequireSuccess(t, err)
		_ = connection.Close()
	}
}
