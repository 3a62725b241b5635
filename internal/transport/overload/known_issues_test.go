package overload

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestShedViewerGetsRetryAfter(t *testing.T) {
	var gate Gate
	gate.IsClosed.Store(true)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = NewListener(server.Listener, &gate)
	server.StartTLS()
	defer server.Close()
	testutil.ExpectFailure(t, "shed-hls-viewer-gets-no-answer", `got no response`, func() error {
		response, err := server.Client().Get(server.URL)
		if err != nil {
			return fmt.Errorf("the viewer got no response: %w", err)
		}
		defer response.Body.Close()
		if response.Header.Get("Retry-After") == "" {
			return fmt.Errorf("status %d has no Retry-After", response.StatusCode)
		}
		return nil
	})
	if gate.RefusalCount.Load() == 0 {
		t.Error("the gate refused no connection")
	}
}
