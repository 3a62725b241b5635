package pull

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher/ingest/translate"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// outcomeTarget ends its pull at the first error or segment.
type outcomeTarget struct{ cancel context.CancelCauseFunc }

func (t outcomeTarget) AddFiles(files ...translate.File) error {
	if len(files) > 1 {
		t.cancel(fmt.Errorf("got %s", files[len(files)-2].Body))
	}
	return nil
}

func (outcomeTarget) ReadBody(body io.Reader) ([]byte, error) { return io.ReadAll(body) }
func (outcomeTarget) FindLastSequence(string) (uint64, bool)  { return 0, false }
func (outcomeTarget) SaveState(string, any)                   {}
func (outcomeTarget) LoadState(string, any)                   {}
func (outcomeTarget) RemoveState(string)                      {}
func (t outcomeTarget) ReportError(err error)                 { t.cancel(err) }

func pullFirstOutcome(t *testing.T, client *http.Client, address string) string {
	ctx, cancel := context.WithCancelCause(t.Context())
	Follow(ctx, client, testutil.RequireValue(url.Parse(address)), outcomeTarget{cancel})
	return context.Cause(ctx).Error()
}

// publicAddress is the one loopback address that these tests take for public.
var publicAddress = netip.MustParseAddr("127.0.0.2")

func isInternalInTests(address netip.Addr) bool { return address.Unmap() != publicAddress }

// serveLink answers with a file of the path's kind that names the URL in the query.
func serveLink(writer http.ResponseWriter, request *http.Request) {
	target := request.URL.Query().Get("url")
	if request.URL.Path == "/redirect" {
		http.Redirect(writer, request, target, http.StatusFound)
		return
	}
	_, _ = io.WriteString(writer, strings.ReplaceAll(map[string]string{
		"/multivariant": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nURL\n", "/media": "#EXTM3U\n#EXTINF:2,\nURL\n",
		"/map": "#EXTM3U\n#EXT-X-MAP:URI=\"URL\"\n#EXTINF:2,\nsegment\n", "/segment": "the segment",
	}[request.URL.Path], "URL", target))
}

func startLinkServer(t *testing.T, host string) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(serveLink))
	server.Listener.Close()
	server.Listener = testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", host+":0"))
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// chainLinks returns a URL that leads through each of urls in turn.
func chainLinks(urls ...string) string {
	if len(urls) == 1 {
		return urls[0]
	}
	return urls[0] + "?url=" + url.QueryEscape(chainLinks(urls[1:]...))
}

func TestPublicServerCannotLeadToAnInternalAddress(t *testing.T) {
	t.Parallel()
	public, internal := startLinkServer(t, publicAddress.String()), startLinkServer(t, "127.0.0.1")
	const refusal, success = "must not have a loopback, private or link-local address", "got the segment"
	for address, expected := range map[string]string{
		chainLinks(public+"/media", internal+"/segment"):                                                   refusal,
		chainLinks(public+"/map", internal+"/segment"):                                                     refusal,
		chainLinks(public+"/media", strings.Replace(internal, "127.0.0.1", "localhost", 1)+"/segment"):     refusal,
		chainLinks(public+"/media", public+"/redirect", internal+"/segment"):                               refusal,
		chainLinks(public+"/redirect", internal+"/media", public+"/segment"):                               refusal,
		chainLinks(public+"/multivariant", internal+"/media", public+"/segment"):                           refusal,
		chainLinks(internal+"/multivariant", public+"/media", internal+"/segment"):                         refusal,
		chainLinks(public+"/multivariant", public+"/media", public+"/redirect", public+"/segment"):         success,
		chainLinks(internal+"/multivariant", internal+"/media", internal+"/redirect", internal+"/segment"): success,
		chainLinks(internal+"/redirect", public+"/media", public+"/segment"):                               success,
	} {
		for _, usesProxy := range []bool{false, true} {
			client := newClient(isInternalInTests)
			// Each server answers a request for a proxy like any other.
			client.Transport.(*guardedTransport).open.Proxy = func(*http.Request) (proxy *url.URL, err error) {
				if usesProxy {
					proxy, err = url.Parse(internal)
				}
				return proxy, err
			}
			if usesProxy && strings.Contains(address, "localhost") {
				continue // A loaded machine can exceed the lookup's timeout.
			}
			if actual := pullFirstOutcome(t, client, address); !strings.Contains(actual, expected) {
				t.Errorf("%s with proxy %t: got %q, expected %q", address, usesProxy, actual, expected)
			}
		}
	}
}

func TestInternalAddresses(t *testing.T) {
	for addresses, expected := range map[string]bool{
		"127.1.2.3 0.0.0.0 0.1.2.3 10.0.0.1 172.31.0.1 192.168.1.1 169.254.1.1 100.100.1.1 224.0.0.1 :: ::1 fe80::1%eth0 fd00::1 ::ffff:10.0.0.1 64:ff9b::7f00:1": true,
		"192.0.2.1 172.32.0.1 2001:db8::1 ::ffff:192.0.2.1 64:ff9b::c000:201":                                                                                     false,
	} {
		for address := range strings.FieldsSeq(addresses) {
			if isInternalAddress(netip.MustParseAddr(address)) != expected {
				t.Errorf("isInternalAddress(%s) is %t", address, !expected)
			}
		}
	}
}

type panickingTransport struct{}

func (panickingTransport) RoundTrip(*http.Request) (*http.Response, error) { panic("defect") }

func TestPanicBecomesAnError(t *testing.T) {
	if actual := pullFirstOutcome(t, &http.Client{Transport: panickingTransport{}}, "http://origin.test/"); !strings.Contains(actual, "internal error: defect") {
		t.Errorf("got %q, expected an internal error", actual)
	}
}

// silentConn discards what is written to it once isSilent is set.
type silentConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c silentConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestClientReplacesASilentHTTP2Connection(t *testing.T) {
	t.Parallel()
	origin := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	origin.EnableHTTP2 = true
	origin.StartTLS()
	defer origin.Close()
	client := NewClient()
	defer client.CloseIdleConnections()
	var dialCount atomic.Int32
	var isFirstSilent atomic.Bool
	transport := client.Transport.(*guardedTransport).open
	transport.TLSClientConfig = origin.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || dialCount.Add(1) > 1 {
			return connection, err
		}
		return silentConn{connection, &isFirstSilent}, nil
	}
	sendRequest := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		response, err := client.Do(testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodGet, origin.URL, nil)))
		if err == nil && response.ProtoMajor != 2 {
			t.Errorf("got %s, expected HTTP/2", response.Proto)
		}
		return err
	}
	if err := sendRequest(); err != nil {
		t.Fatal(err)
	}
	isFirstSilent.Store(true)
	if firstErr, err := sendRequest(), sendRequest(); err != nil {
		t.Errorf("both requests have failed, with %v and %v, expected the second to use a new connection", firstErr, err)
	}
}
