package httpsconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
)

// checkResponseHasCheckpoint returns an error unless one checkpoint lists the whole response to a request with fields. Without one, no other process or machine can finish it.
func checkResponseHasCheckpoint(t *testing.T, setup testSetup, fields string) error {
	var maxListedLength atomic.Int64
	setup.store = func(saved *checkpoint.Checkpoint) error {
		if saved != nil {
			maxListedLength.Store(max(maxListedLength.Load(), int64(saved.GetEndOffset()-saved.Offsets.Sent)))
		}
		return nil
	}
	body := exchangeRequest(setup.dial(t), "GET / HTTP/1.1\r\nHost: server\r\n"+fields+"\r\n")
	if len(body) < 50_000 {
		t.Fatalf("got a body of %d bytes, expected at least 50,000", len(body))
	}
	if maxListedLength.Load() < int64(len(body)) {
		return errors.New("the response has no checkpoint")
	}
	return nil
}

// See journal/bug-responses-without-checkpoints.md.
func TestEveryResponseHasACheckpoint(t *testing.T) {
	serveFile := func(writer http.ResponseWriter, request *http.Request) {
		DeclareBody(request, "file", testFile)
		http.ServeContent(bodyWriter{writer, request}, request, "", time.Time{}, bytes.NewReader(testFile))
	}
	serveText := func(length int, hasLength bool) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			if hasLength {
				writer.Header().Set("Content-Length", strconv.Itoa(length))
			}
			_ = Write(writer, request, make([]byte, length)) // The client checks the body.
		}
	}
	runWithEachServer(t, func(t *testing.T, usesLoop bool) {
		for name, test := range map[string]struct {
			setup  testSetup
			fields string
			isOpen bool
		}{
			"a file":            {setup: testSetup{handler: serveFile}},
			"one range":         {setup: testSetup{handler: serveFile}, fields: "Range: bytes=20-\r\n"},
			"a text of 1 MiB":   {setup: testSetup{handler: serveText(1<<20, true)}},
			"a CBC suite":       {setup: testSetup{handler: serveFile, suite: tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}, isOpen: true},
			"two ranges":        {setup: testSetup{handler: serveFile}, fields: "Range: bytes=0-9,20-\r\n", isOpen: true},
			"a longer text":     {setup: testSetup{handler: serveText(1<<20+1, true)}, isOpen: true},
			"an unknown length": {setup: testSetup{handler: serveText(50_000, false)}, isOpen: true},
		} {
			t.Run(name, func(t *testing.T) {
				test.setup.usesLoop = usesLoop
				err := checkResponseHasCheckpoint(t, test.setup, test.fields)
				if test.isOpen {
					testutil.ExpectFailure(t, "restart-cuts-some-responses", "no checkpoint", func() error { return err })
				} else {
					testutil.RequireSuccess(t, err)
				}
			})
		}
	})
}
