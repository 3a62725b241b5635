package hls

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/bolero-sports/spillway/internal/media"
)

func TestKnownPathIsRoutedLikeANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(3, media.ContainerFMP4), ampleCapacity)
		ticket := edge.issueTicket()
		edge.expectStatus(ticket, "0/live.m3u8", http.StatusOK)
		for _, test := range []struct {
			method, path string
			status       int
			isClosed     bool
		}{
			{http.MethodHead, ticket + "/0/live.m3u8", http.StatusOK, false},
			{http.MethodGet, ticket + "/0/live%2Em3u8", http.StatusOK, false},
			{http.MethodGet, ticket + "/0/live.m3u8?replay=x", http.StatusBadRequest, false},
			{http.MethodGet, ticket + "/0/live.m3u8?replay=x&CMCD=bl%3D1", http.StatusBadRequest, false},
			{http.MethodGet, ticket + "/0/live.m3u8?CMCD=bl%3D1&replay=x", http.StatusBadRequest, false},
			{http.MethodGet, ticket + "/0/live.m3u8?CMCD=bl%3D1", http.StatusOK, false},
			{http.MethodGet, ticket + "/0%2Flive.m3u8", http.StatusNotFound, true},
			{http.MethodPost, ticket + "/0/live.m3u8", http.StatusMethodNotAllowed, true},
			{http.MethodPost, ticket + "/steering.json", http.StatusMethodNotAllowed, true},
			{http.MethodGet, "../0/live.m3u8", http.StatusTemporaryRedirect, true},
			{http.MethodGet, "x" + ticket + "/0/live.m3u8", http.StatusForbidden, true},
		} {
			for range 2 {
				response := httptest.NewRecorder()
				edge.ServeHTTP(response, httptest.NewRequest(test.method, "/hls/"+test.path, nil))
				if isClosed := response.Header().Get("Connection") == "close"; response.Code != test.status || isClosed != test.isClosed {
					t.Errorf("%s %s: status %d and closed %t, expected %d and %t", test.method, test.path, response.Code, isClosed, test.status, test.isClosed)
				}
			}
		}
	})
}

// discardingWriter reuses its header, as the server does.
type discardingWriter struct {
	header http.Header
	length int
}

func (w *discardingWriter) Header() http.Header { return w.header }
func (w *discardingWriter) WriteHeader(int)     {}
func (w *discardingWriter) Flush()              {}
func (w *discardingWriter) Write(data []byte) (int, error) {
	w.length += len(data)
	return len(data), nil
}

func TestRepeatedRequestAllocatesLittle(t *testing.T) {
	const maxAllocationCount = 24
	synctest.Test(t, func(t *testing.T) {
		edge := startTestEdge(t, newTestSource(20, media.ContainerFMP4), 100*ampleCapacity)
		for _, target := range []string{"0/live.m3u8", "0/20.m4s"} {
			request, writer := httptest.NewRequest(http.MethodGet, "/hls/"+edge.issueTicket()+"/"+target, nil), &discardingWriter{header: http.Header{}}
			request.Header.Set("Accept-Encoding", "gzip")
			count := testing.AllocsPerRun(20, func() {
				clear(writer.header)
				edge.ServeHTTP(writer, request)
			})
			if t.Log(count); count > maxAllocationCount || writer.header["Accept-Ranges"] == nil {
				t.Errorf("GET %s: %v allocations and header %v, expected at most %d and a successful response", target, count, writer.header, maxAllocationCount)
			}
		}
	})
}
