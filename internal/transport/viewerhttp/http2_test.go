package viewerhttp

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestProbesFollowAResponseAndLeaveItsFramesIntact(t *testing.T) {
	expected := make([]byte, 300_000)
	rand.Read(expected)
	address, client := startServer(t, Options{MaxConnectionCount: 2, ReceivesJoins: true}, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(expected)
	})
	config := client.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos = []string{"h2"}
	connection := testutil.RequireValue(tls.Dial("tcp", address, config))
	defer connection.Close()
	testutil.RequireSuccess(t, connection.SetDeadline(time.Now().Add(readTimeout)))
	testutil.RequireValue(io.WriteString(connection, http2.ClientPreface))
	framer := http2.NewFramer(connection, connection)
	testutil.RequireSuccess(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
	testutil.RequireSuccess(t, framer.WriteWindowUpdate(0, 1<<20))
	var body []byte
	for pingCount := 0; len(body) < len(expected); {
		switch frame := testutil.RequireValue(framer.ReadFrame()).(type) {
		case *http2.PingFrame:
			if pingCount++; pingCount == 1 {
				// The block is GET, https and / from the static table.
				testutil.RequireSuccess(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82, 0x87, 0x84}, EndStream: true, EndHeaders: true}))
			}
		case *http2.DataFrame:
			body = append(body, frame.Data()...)
		}
	}
	response := sendRequest(t, client, address)
	defer response.Body.Close()
	if !bytes.Equal(body, expected) || response.ProtoMajor != 1 || !bytes.Equal(testutil.RequireValue(io.ReadAll(response.Body)), expected) {
		t.Errorf("the body differs over HTTP/2 or %s", response.Proto)
	}
}

func TestFrameBoundariesAreFoundAcrossWrites(t *testing.T) {
	frame := append([]byte{0, 1, 2, 0, 0, 0, 0, 0, 1}, make([]byte, 258)...)
	stream := slices.Concat(frame, make([]byte, frameHeaderLength), frame)
	for chunkLength := 1; chunkLength <= len(stream); chunkLength++ {
		connection, offset := probingConnection{}, 0
		for chunk := range slices.Chunk(stream, chunkLength) {
			connection.trackFrames(chunk)
			offset += len(chunk)
			if expected := offset == len(frame) || offset == len(frame)+frameHeaderLength || offset == len(stream); connection.isBetweenFrames() != expected {
				t.Fatalf("with writes of %d bytes, isBetweenFrames is %t at offset %d", chunkLength, !expected, offset)
			}
		}
	}
}
