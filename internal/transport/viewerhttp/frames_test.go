package viewerhttp

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestFramesAreDueAtTheEndOfAResponseOrOfAControlFrame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var output bytes.Buffer
		framer, isDueAt := http2.NewFramer(&output, nil), map[int]bool{}
		for range rapid.IntRange(1, 8).Draw(t, "frameCount") {
			isLast, payload := rapid.Bool().Draw(t, "isLast"), make([]byte, rapid.SampledFrom([]int{0, 1, 300, 70_000}).Draw(t, "payloadLength"))
			switch rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				_ = framer.WriteData(1, isLast, payload)
			case 1:
				_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: payload, EndStream: isLast, EndHeaders: true})
			default:
				isLast, _ = true, framer.WritePing(false, [8]byte{})
			}
			isDueAt[output.Len()] = isLast
		}
		var scanner frameScanner
		for offset := 0; output.Len() > 0; {
			data, expected := output.Next(rapid.SampledFrom([]int{1, 8, 9, 4096, 1 << 20}).Draw(t, "writeLength")), false
			for end, isDue := range isDueAt {
				expected = expected || isDue && offset < end && end <= offset+len(data)
			}
			if offset += len(data); scanner.scanFrames(data) != expected {
				t.Fatalf("the write up to byte %d: expected isDue to be %t", offset, expected)
			}
		}
	})
}

func TestHTTP2ResponseArrivesIntactWhileItWaitsForFlowControl(t *testing.T) {
	t.Parallel()
	body := strings.Repeat("0123456789", 50_000)
	address, client := startServer(t, Options{GetMaxConnectionCount: func() int { return 4 }, ReceivesJoins: true}, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(body))
	})
	for _, window := range []int{20_000, 4 << 20} {
		transport := client.Transport.(*http.Transport).Clone()
		transport.ForceAttemptHTTP2, transport.HTTP2 = true, &http.HTTP2Config{MaxReceiveBufferPerStream: window}
		response := testutil.RequireValue(transport.RoundTrip(testutil.RequireValue(http.NewRequest(http.MethodGet, "https://"+address, nil))))
		var received bytes.Buffer
		if _, err := received.ReadFrom(response.Body); err != nil || response.ProtoMajor != 2 || received.String() != body {
			t.Errorf("window %d: received %d bytes over %s with the error %v, expected %d over HTTP/2", window, received.Len(), response.Proto, err, len(body))
		}
		testutil.RequireSuccess(t, response.Body.Close())
	}
}
